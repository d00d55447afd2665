package ledger

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// layer is an executed chain block with the journals that apply or revert it.
type layer struct {
	*Diff
	parent        *layer  // Nil once the layer is committed.
	accountWrites []write // Parallel to Diff.Accounts.
	consumptions  []write // Parallel to consumedKeys.
	consumedKeys  []protocol.OperationKey
	isDropped     bool
	// bufferedEncodings has, by key, the batches of tableBufferedBatches.
	bufferedEncodings map[string][]byte
}

// branch is the state at the end of one chain of layers: the overlays over the final state. Every
// finalized layer is on it until it is released, so a concurrent commit changes only keys that the
// overlays hide.
type branch struct {
	state FinalState
	// bufferReadError is that of readBufferedEncodings. It fails only an execution that needs a missing batch.
	bufferReadError error
	// layers starts at the committed head and has consecutive heights.
	layers                 []*layer
	accounts, consumptions overlay
	// seed is random, like that of a Go map, so that no member can choose colliding keys. It affects
	// no result.
	seed maphash.Seed
	// names is the chunk that receives the next name of a changed account.
	names []byte
	// prefetchSum keeps the compiler from removing the loads of prefetchOperations.
	prefetchSum uint32
}

func newBranch(state FinalState, head *layer) branch {
	return branch{state: state, layers: []*layer{head}, accounts: newOverlay(), consumptions: newOverlay(), seed: maphash.MakeSeed()}
}

// hashKey hashes an account name or an operation ID of member.
func (b *branch) hashKey(member protocol.MemberIndex, name []byte) uint32 {
	const goldenRatio = 0x9e3779b9 // Spreads the members that use one name over the table.
	return uint32(maphash.Bytes(b.seed, name)) + uint32(member)*goldenRatio
}

func (b *branch) getCommittedHeight() uint64 { return b.layers[0].Height }

func (b *branch) getTip() *layer { return b.layers[len(b.layers)-1] }

func (b *branch) getLayer(height uint64) *layer { return b.layers[height-b.getCommittedHeight()] }

func (b *branch) containsLayer(candidate *layer) bool {
	return candidate.Height <= b.getTip().Height && b.getLayer(candidate.Height) == candidate
}

// switchTo makes target the tip, in time proportional to the writes between the two tips.
func (b *branch) switchTo(target *layer) {
	var missing []*layer
	fork := target
	for ; !b.containsLayer(fork); fork = fork.parent {
		missing = append(missing, fork)
	}
	for b.getTip() != fork {
		b.revertTip()
	}
	for _, next := range slices.Backward(missing) {
		b.accounts.applyJournal(next.accountWrites, next.Height, b.getCommittedHeight())
		b.consumptions.applyJournal(next.consumptions, next.Height, b.getCommittedHeight())
		b.layers = append(b.layers, next)
	}
}

func (b *branch) revertTip() {
	tip := b.getTip()
	b.accounts.revertJournal(tip.accountWrites, tip.Height, b.getCommittedHeight())
	b.consumptions.revertJournal(tip.consumptions, tip.Height, b.getCommittedHeight())
	b.layers = slices.Delete(b.layers, len(b.layers)-1, len(b.layers))
}

// releaseOldest makes the layer above the committed head the committed head.
func (b *branch) releaseOldest() {
	head := b.layers[1]
	b.accounts.releaseJournal(head.accountWrites, head.Height)
	b.consumptions.releaseJournal(head.consumptions, head.Height)
	head.parent, head.accountWrites, head.consumptions, head.consumedKeys = nil, nil, nil, nil
	b.layers[0], b.layers = nil, b.layers[1:]
}

// hasChainBlock reports whether reference is on the branch.
func (b *branch) hasChainBlock(reference protocol.Reference) bool {
	if reference.Slot < b.layers[0].Checkpoint.Slot {
		return b.state.HasChainBlock(reference)
	}
	index, isFound := slices.BinarySearchFunc(b.layers, reference.Slot, func(candidate *layer, slot protocol.Slot) int {
		return cmp.Compare(candidate.Checkpoint.Slot, slot)
	})
	return isFound && b.layers[index].Checkpoint.Block == reference.Block
}

// loadedConsumption is the state of one operation key.
type loadedConsumption struct {
	Consumption // The latest one.
	key         protocol.OperationKey
	isConsumed  bool
	hash        uint32
	latest      location
}

func (b *branch) loadConsumption(key protocol.OperationKey) (loadedConsumption, error) {
	loaded := loadedConsumption{key: key, hash: b.hashKey(key.Member, key.ID[:])}
	loaded.latest = b.consumptions.findWrite(loaded.hash, func(candidate location) bool {
		return b.getLayer(candidate.height).consumedKeys[candidate.index] == key
	})
	if loaded.latest.height != 0 {
		consumer := b.getLayer(loaded.latest.height)
		loaded.Consumption, loaded.isConsumed = Consumption{consumer.FirstPosition + uint64(loaded.latest.index), consumer.Checkpoint.Slot}, true
		return loaded, nil
	}
	consumption, isFound, err := b.state.FindConsumption(key)
	loaded.Consumption, loaded.isConsumed = consumption, isFound
	return loaded, err
}

// storeConsumption consumes the key in the tip, which is being executed.
func (b *branch) storeConsumption(loaded *loadedConsumption) {
	tip := b.getTip()
	tip.consumptions = b.consumptions.recordWrite(tip.consumptions, tip.Height, loaded.hash, loaded.latest)
	tip.consumedKeys = append(tip.consumedKeys, loaded.key)
}

// loadedAccount is a copy of an account. Changes to it take effect in storeAccount.
type loadedAccount struct {
	AccountChange
	hash   uint32
	latest location
}

// loadAccount fills account and reports whether it exists.
func (b *branch) loadAccount(account *loadedAccount, member protocol.MemberIndex, name []byte) (exists bool) {
	account.Member, account.Name, account.hash = member, name, b.hashKey(member, name)
	account.latest = b.accounts.findWrite(account.hash, func(candidate location) bool {
		change := &b.getLayer(candidate.height).Accounts[candidate.index]
		account.Account = change.Account
		return change.Member == member && bytes.Equal(change.Name, name)
	})
	if account.latest.height != 0 {
		return true
	}
	account.Account, exists = b.state.GetAccount(member, name)
	return exists
}

// storeAccount writes account to the tip, which is being executed. The account must not have been
// stored since it was loaded.
func (b *branch) storeAccount(account *loadedAccount) {
	tip := b.getTip()
	if account.latest.height == tip.Height {
		tip.Accounts[account.latest.index].Account = account.Account
		return
	}
	tip.accountWrites = b.accounts.recordWrite(tip.accountWrites, tip.Height, account.hash, account.latest)
	tip.Accounts = append(tip.Accounts, AccountChange{account.Member, b.copyName(account.Name), account.Account})
}

// copyName places name after the previous one, so that a commit reads names sequentially instead of
// taking a cache miss in a block's body for each.
func (b *branch) copyName(name []byte) []byte {
	const chunkSizeBytes = 16 << 10
	if len(name) > cap(b.names)-len(b.names) {
		b.names = make([]byte, 0, chunkSizeBytes)
	}
	b.names = append(b.names, name...)
	return slices.Clip(b.names[len(b.names)-len(name):])
}
