package statestore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestStoredTransitionsGrowWithTheChangesAndNotWithTheMembers(t *testing.T) {
	t.Parallel()
	configuration, certificate := protocoltest.NewVersion1Fixture(100, 4, 4).Genesis.Configuration, newTestChain(t, 1, 1).commits[0].certificate
	var transitions []Transition
	for number := range 60 {
		configuration.Number, configuration.Members = configuration.Number+1, configuration.Members.Clone()
		switch number % 3 {
		case 0:
			configuration.Members[number].Address = fmt.Sprintf("127.0.0.1:%d", number+1)
		case 1:
			configuration.Members = append(configuration.Members, configuration.Members[number])
		default:
			configuration.Parameters.K++
		}
		transitions = append(transitions, Transition{certificate, new(configuration)})
	}
	encoded := AppendTransitions(nil, transitions)
	wholeEncoded := codec.AppendList(nil, transitions, func(transition Transition, buffer []byte) []byte {
		return appendConfiguration(transition.Certificate.AppendTo(buffer), transition.Configuration)
	})
	require.Less(t, len(encoded), len(wholeEncoded)/20)
	for _, data := range [][]byte{encoded, wholeEncoded} {
		decoded, err := codec.Decode(data, ReadTransitions)
		require.NoError(t, err)
		require.Len(t, decoded, len(transitions))
		for index, actual := range decoded {
			require.Equal(t, []protocol.Hash{transitions[index].Configuration.ComputeHash(), certificate.Checkpoint.Block},
				[]protocol.Hash{actual.Configuration.ComputeHash(), actual.Certificate.Checkpoint.Block})
		}
	}
}
