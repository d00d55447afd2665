package clientcommands_test

import (
	"os/exec"
	"testing"
)

func TestVerificationSucceedsOnlyForTheExpectedPayment(t *testing.T) {
	directory := t.TempDir()
	if err := exec.Command("tar", "-xzf", "../../../lab/compatibility/testdata/release-0.1.0/ledger.tar.gz", "-C", directory, "--exclude=member-*").Run(); err != nil {
		t.Fatal(err)
	}
	t.Chdir(directory)
	const applied, rejected = "receipt verify --genesis genesis.json applied.receipt.json", "receipt verify --genesis genesis.json rejected.receipt.json"
	expectOutput(t, applied+" --epochs epochs.json --expect creditor=member-004 --expect amount=0.250 --expect position=6", "Receipt: valid")
	expectOutput(t, rejected+" --expect status=rejected --expect amount=5000", "AM04")
	expectOutput(t, rejected+" --expect status=any", "AM04")
	expectOutput(t, "audit --genesis genesis.json --epochs epochs.json ledger.export", "passed")
	for commandLine, expected := range map[string]string{
		rejected:             `status is "rejected", expected "final"`,
		rejected + " --json": `status is "rejected", expected "final"`,
		rejected + " --expect status=any --expect amount=5":                `amount is "5000.00", expected "5"`,
		applied + " --expect creditor=member-001":                          `creditor is "member-004"`,
		applied + " --expect payable=0.25":                                 `no field "payable"`,
		applied + " --expect id=":                                          "non-empty value",
		applied + " --expect amount=1 --expect amount=0.25":                "once per field",
		applied + " --epochs genesis.json":                                 "invalid epochs file",
		"audit --genesis genesis.json --epochs genesis.json ledger.export": "--epochs",
	} {
		expectError(t, commandLine, expected)
	}
}
