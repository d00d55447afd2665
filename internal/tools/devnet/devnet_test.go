package devnet

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/platform/loopback"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

func openDevnet(t *testing.T, layout Layout) *Devnet {
	t.Helper()
	d, err := Open(t.Context(), Options{Layout: layout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stopDevnet(t, d) })
	return d
}

func stopDevnet(t *testing.T, d *Devnet) {
	t.Helper()
	if err := d.Stop(); err != nil {
		t.Error(err)
	}
}

func TestDefaultRolesAndRegions(t *testing.T) {
	layout := Layout{NodeCount: 120}
	if err := layout.ApplyDefaults(); err != nil || layout.ProducerCount != 50 || layout.SignerCount != 50 {
		t.Fatalf("%d producers, %d signers, error %v", layout.ProducerCount, layout.SignerCount, err)
	}
	if actual := layout.DescribeMember(53); actual.Member != "member-053" || actual.Region != "africa" || actual.IsProducer || actual.IsSigner {
		t.Errorf("unexpected member %+v", actual)
	}
}

func TestPortsStayReservedWhileNoNodeListens(t *testing.T) {
	d, other := openDevnet(t, Layout{NodeCount: 4, ProducerCount: 1}), loopback.NewPortReservations()
	defer other.ReleaseAll()
	address := d.Genesis.Configuration.Members[0].Address
	if other.ReserveAddress(address) == nil {
		t.Errorf("a second devnet reserved %s", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatalf("the reservation blocks the node itself: %v", err)
	}
	listener.Close()
}

func TestResumeKeepsTheLedgerAndRemovesAStaleManifest(t *testing.T) {
	layout := Layout{Directory: t.TempDir(), NodeCount: 4}
	first := openDevnet(t, layout)
	stopDevnet(t, first)
	manifestPath := layout.getPath(manifestFileName)
	if err := errors.Join(os.WriteFile(manifestPath, nil, 0o600), os.RemoveAll(first.Nodes[1].DataDirectory)); err != nil {
		t.Fatal(err)
	}
	second := openDevnet(t, layout)
	if second.Genesis.ComputeHash() != first.Genesis.ComputeHash() || second.Nodes[3].APIURL != first.Nodes[3].APIURL {
		t.Error("resuming changed the genesis or an address")
	}
	// A lost disk must not get a new vote log.
	if err := config.CheckAbsent(manifestPath, first.Nodes[1].DataDirectory); err != nil {
		t.Error(err)
	}
	stopDevnet(t, second)
	layout.WriteBalances = func(io.Writer) error { return nil }
	if _, err := Open(t.Context(), Options{Layout: layout}); err == nil || !strings.Contains(err.Error(), "balances hash") {
		t.Errorf("error %v, expected a refusal of other balances", err)
	}
}

func TestOnlyAnInterruptedLayoutIsRemoved(t *testing.T) {
	layout := Layout{Directory: t.TempDir(), NodeCount: 4}
	keyPath := filepath.Join(layout.getPath(GetMemberName(2)), "keys", "identity.key")
	if err := config.CreateFile(keyPath, nil, config.PrivateMode); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(t.Context(), Options{Layout: layout}); err == nil || config.CheckAbsent(keyPath) == nil {
		t.Fatalf("error %v, expected a refusal that keeps the existing file", err)
	}
	if err := config.CreateFile(layout.getPath(incompleteFileName), []byte("4"), config.PublicMode); err != nil {
		t.Fatal(err)
	}
	openDevnet(t, layout)
}
