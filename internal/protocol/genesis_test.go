package protocol_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func encodeGenesis(t testing.TB, genesis *protocol.Genesis) []byte {
	encoded, err := json.MarshalIndent(genesis, "", "\t")
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestGenesisHashIgnoresFormatting(t *testing.T) {
	genesis := protocoltest.NewVersion1Fixture(4, 4, 4).Genesis
	expected := genesis.ComputeHash()
	genesis.StartTime = genesis.StartTime.In(time.FixedZone("", 3600))
	encoded := encodeGenesis(t, genesis)
	if parsed, err := protocol.ParseGenesis(append([]byte("\uFEFF"), encoded...)); err != nil || parsed.ComputeHash() != expected {
		t.Fatalf("the parsed genesis differs; error: %v", err)
	}
	_, err := protocol.ParseGenesis(bytes.Replace(encoded, []byte(`"slot_ms"`), []byte(`"slot"`), 1))
	assertError(t, err, `unknown field "slot"`)
	_, err = protocol.ParseGenesis(append(encoded, "{}"...))
	assertError(t, err, "after top-level value")
}

func TestGenesisRefusesRepeatedAndCaseVariantKeys(t *testing.T) {
	encoded := encodeGenesis(t, protocoltest.NewVersion1Fixture(4, 4, 4).Genesis)
	for replacement, expected := range map[string]string{
		`"is_signer": false, "is_signer"`:      `duplicate object member name "is_signer"`,
		`"is_\u0073igner": false, "is_signer"`: `duplicate object member name "is_signer"`,
		`"is_signer": false, "IS_SIGNER"`:      `unknown field "IS_SIGNER"`,
		`"Is_Signer"`:                          `unknown field "Is_Signer"`,
	} {
		_, err := protocol.ParseGenesis(bytes.Replace(encoded, []byte(`"is_signer"`), []byte(replacement), 1))
		assertError(t, err, expected)
	}
}

func TestGenesisValidationNamesUnsafeValue(t *testing.T) {
	type genesis = protocol.Genesis
	for expected, edit := range map[string]func(*genesis){
		"slot_ms is 0":                func(g *genesis) { g.Timing.SlotMs = 0 },
		"duplicate_window_ms":         func(g *genesis) { g.Timing.DuplicateWindowMs = g.Timing.MaxLifetimeMs - 1 },
		"honest anticone":             func(g *genesis) { g.Configuration.Parameters.K = 16 },
		"signer count is 3":           func(g *genesis) { g.Configuration.Members[0].IsSigner = false },
		"cannot be a producer":        func(g *genesis) { g.Configuration.Members[0].State = protocol.MemberSuspended },
		"name member-000 is already":  func(g *genesis) { g.Configuration.Members[1].Name = "member-000" },
		"is already used by member":   func(g *genesis) { g.Configuration.Members[1].Keys.Payment = g.Configuration.Members[0].Keys.Identity },
		"not an Ed25519 point":        func(g *genesis) { g.Configuration.Members[1].Keys.Consensus = protocol.PublicKey{1} },
		"not an X25519 point":         func(g *genesis) { g.Configuration.Members[1].Keys.Memo[0] = protocol.PublicKey{1} },
		"missing port":                func(g *genesis) { g.Configuration.Members[1].Address = "bank.example" },
		"must start with a letter":    func(g *genesis) { g.Configuration.Members[1].Name = "-1" },
		"empty or repeated":           func(g *genesis) { g.Configuration.Currencies[1].Code = protocoltest.USD },
		"is repeated or not a member": func(g *genesis) { g.Configuration.Currencies[0].Issuers[0].Member = "nobody" },
	} {
		edited := protocoltest.NewVersion1Fixture(4, 4, 4).Genesis
		edit(edited)
		assertError(t, edited.Validate(), expected)
	}
}

func TestValidateNameAcceptsOnlyItsAlphabet(t *testing.T) {
	const alphanumerics = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	for value := range 256 {
		character := byte(value)
		isFirstValid, isLaterValid := protocol.ValidateName([]byte{character}) == nil, protocol.ValidateName([]byte{'a', character}) == nil
		if isFirstValid != (strings.IndexByte(alphanumerics, character) >= 0) || isLaterValid != (strings.IndexByte(alphanumerics+"._-", character) >= 0) {
			t.Errorf("byte %#x is valid first: %t, later: %t", character, isFirstValid, isLaterValid)
		}
	}
}

func TestReadOpeningBalances(t *testing.T) {
	readRows := func(rows string, isBound bool) (total uint64, err error) {
		genesis, file := protocoltest.NewVersion1Fixture(4, 4, 4).Genesis, protocol.BalancesHeader+"\n"+rows
		if isBound {
			genesis.BalancesHash = sha256.Sum256([]byte(file))
		}
		err = protocol.NewNetwork(genesis).ReadOpeningBalances(strings.NewReader(file), func(opening protocol.OpeningBalance) error {
			total += opening.Balance
			return nil
		})
		return total, err
	}
	if total, err := readRows("member-000,a,USD,1.5\nmember-003,b,EUR,2\n", true); err != nil || total != 350 {
		t.Errorf("total is %d, %v; expected 350", total, err)
	}
	_, err := readRows("member-000,a,USD,1\n", false)
	assertError(t, err, "balances_hash")
	for rows, expected := range map[string]string{
		"nobody,a,USD,1":         `line 2: member "nobody"`,
		"member-000,,USD,1":      "line 2: account",
		"member-000,a,USDX,1":    `line 2: currency "USDX"`,
		"member-000,a,USD,1,000": "line 2: invalid amount",
	} {
		_, err := readRows(rows, true)
		assertError(t, err, expected)
	}
}

func TestScheduleGivesEachProducerOneTurnPerRotation(t *testing.T) {
	genesis := protocoltest.NewVersion1Fixture(12, 10, 4).Genesis
	epoch, other := protocol.NewNetwork(genesis).GetCurrentEpoch(), protocol.NewNetwork(genesis).GetCurrentEpoch()
	var rotations [][]protocol.MemberIndex
	for firstSlot := protocol.Slot(0); firstSlot < 1000; firstSlot += 5 {
		var owners []protocol.MemberIndex
		for slot := firstSlot; slot < firstSlot+5; slot++ {
			owners = append(owners, epoch.GetSlotProducers(slot)...)
		}
		if rotations = append(rotations, owners); !slices.Equal(slices.Sorted(slices.Values(owners)), epoch.Producers) {
			t.Fatalf("the rotation from slot %d is %v", firstSlot, owners)
		}
	}
	for index, owners := range slices.Backward(rotations) {
		if actual := other.GetSlotProducers(protocol.Slot(5 * index)); !slices.Equal(actual, owners[:2]) {
			t.Fatalf("rotation %d depends on the order of look-ups", index)
		}
	}
	if slices.Equal(rotations[0], rotations[1]) {
		t.Error("consecutive rotations have the same order")
	}
}

func TestNetworkAddsEachEpochOnce(t *testing.T) {
	network := newNetwork()
	if _, err := network.GetEpoch(1); !errors.Is(err, protocol.ErrUnknownEpoch) {
		t.Fatalf("error is %v, expected %v", err, protocol.ErrUnknownEpoch)
	}
	next := protocoltest.NewVersion1Fixture(100, 50, 100).Genesis.Configuration
	next.Number = 1
	if epoch := network.AddEpoch(&next); network.AddEpoch(&next) != epoch || network.GetCurrentEpoch() != epoch || epoch.Quorum != 67 {
		t.Fatalf("epoch %d with quorum %d is not current or was added twice", epoch.Number, epoch.Quorum)
	}
	start := network.GetSlotTime(7)
	if network.GetSlotAt(start) != 7 || network.GetSlotAt(start.Add(-time.Nanosecond)) != 6 || network.GetSlotAt(time.Time{}) != 0 {
		t.Error("GetSlotAt is not the inverse of GetSlotTime")
	}
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(encodeGenesis(f, protocoltest.NewVersion1Fixture(4, 4, 4).Genesis))
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := protocol.ParseGenesis(data)
		if err != nil {
			return
		}
		network := protocol.NewNetwork(genesis)
		reparsed, err := protocol.ParseGenesis(encodeGenesis(t, genesis))
		if err != nil || reparsed.ComputeHash() != network.GenesisHash || len(network.GetCurrentEpoch().GetSlotProducers(1)) == 0 {
			t.Fatalf("a valid genesis has no producer or does not survive encoding: %v", err)
		}
	})
}
