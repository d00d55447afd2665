package paymentfile

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestStepOfAReturnMessageHasOneRoundOfSearches(t *testing.T) {
	const returnCount = stepLength + 1
	var returns strings.Builder
	for index := range returnCount {
		fmt.Fprintf(&returns, `<TxInf><RtrId>R%d</RtrId><OrgnlUETR>%s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="USD">1.00</RtrdIntrBkSttlmAmt>`+
			`<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>`, index, uuid.New())
	}
	message := fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr><GrpHdr><MsgId>M1</MsgId><CreDtTm>2020-01-25T08:00:00Z</CreDtTm>`+
		`<NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s</PmtRtr></Document>`, returnCount, returns.String())
	var searchCount atomic.Int64
	var searchCountsByStep []int64
	options := Options{RunStep: func(step func() error) error {
		firstCount := searchCount.Load()
		err := step()
		searchCountsByStep = append(searchCountsByStep, searchCount.Load()-firstCount)
		return err
	}}
	_, invalid := parseFile([]byte(message), testNetwork, options, &originalLookups{
		searchTransfers: func(client.SearchQuery) (client.SearchPage, error) {
			searchCount.Add(1)
			return client.SearchPage{}, nil
		},
		findAttempts: func(_ *Payment, ids []string) ([]attempts, error) { return make([]attempts, len(ids)), nil },
	})
	require.Equal(t, returnCount, invalid.DefectCount, "no search finds an original")
	require.EqualValues(t, returnCount, searchCount.Load())
	require.EqualValues(t, lookupConcurrency, slices.Max(searchCountsByStep))
}
