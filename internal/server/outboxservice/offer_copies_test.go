package outboxservice

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOfferIsListedAfterTheDataDirectoryIsRolledBackOrLost(t *testing.T) {
	tokensFS := vfs.NewCrashableMem()
	f := newFixture(t, func(config *Config) { config.OfferCopyFS, config.OfferCopyDirectory = tokensFS, "offers" })
	oldImage := f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.signOffer()
	f.config.OfferCopyFS = tokensFS.CrashClone(vfs.CrashCloneCfg{})
	for _, f.config.FS = range []vfs.FS{oldImage, vfs.NewMem()} {
		require.NoError(t, f.stopService())
		f.startService()
		offers, _, err := f.ReadSignedExchanges(nil, 10)
		require.NoError(t, err)
		require.Len(t, offers, 1)
	}
}

func TestCopiesOfExpiredOffersAreDeleted(t *testing.T) {
	copies := offerCopies{fs: vfs.NewMem(), directory: "offers"}
	const offerCount, ledgerTimeMs = 64, 40
	for expiresAtMs := range int64(offerCount) {
		offer := &offerCopy{exchange: protocol.Operation{Kind: protocol.KindExchange, ExpiresAtMs: expiresAtMs}}
		require.NoError(t, copies.appendOffer(offer, min(expiresAtMs, ledgerTimeMs)))
		for copies.segments[len(copies.segments)-1].start.Segment <= uint32(expiresAtMs/16) { // Each segment has 16 expiries.
			require.NoError(t, copies.appendOffer(offer, 0))
		}
	}
	require.NoError(t, copies.closeLog())
	expiries := map[int64]bool{}
	require.NoError(t, copies.openLog(func(offer *offerCopy) error {
		expiries[offer.exchange.ExpiresAtMs] = true
		return nil
	}))
	require.NoError(t, copies.closeLog())
	require.Equal(t, []bool{false, true, true}, []bool{expiries[0], expiries[ledgerTimeMs], expiries[offerCount-1]})
}
