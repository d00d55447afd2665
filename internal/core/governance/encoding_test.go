package governance_test

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"regexp"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// vectorFile was produced by release 0.1.0, and uses every field of version 1.
const vectorFile = "testdata/version1_vectors.json"

type actionVector struct {
	Payload           string        `json:"payload"`
	IsValid           bool          `json:"is_valid"`
	ChangeHash        protocol.Hash `json:"change_hash"`
	ReplacedHash      protocol.Hash `json:"replaced_hash"`
	ConfigurationHash protocol.Hash `json:"configuration_hash"`
}

func readVectorFile(t *testing.T) []byte {
	t.Helper()
	data, err := os.ReadFile(vectorFile)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestVersion1ActionsMatchGoldenVectors(t *testing.T) {
	var vectors struct {
		Genesis     protocol.Genesis `json:"genesis"`
		GenesisHash protocol.Hash    `json:"genesis_hash"`
		Actions     []actionVector   `json:"actions"`
	}
	if err := protocol.DecodeJSON(readVectorFile(t), &vectors); err != nil {
		t.Fatal(err)
	}
	if actual := vectors.Genesis.ComputeHash(); actual != vectors.GenesisHash {
		t.Errorf("genesis hash %s, expected %s", actual, vectors.GenesisHash)
	}
	current := &vectors.Genesis.Configuration
	for _, expected := range vectors.Actions {
		action, err := governance.DecodeAction([]byte(expected.Payload), protocol.Version1)
		actual := actionVector{Payload: expected.Payload, IsValid: err == nil}
		if change := action.Change; change != nil {
			actual.ChangeHash, actual.ReplacedHash = change.ComputeHash(), change.ComputeReplacedHash(current)
			if next, err := change.Apply(current, vectors.Genesis.Timing); err == nil {
				actual.ConfigurationHash = next.ComputeHash()
			}
		}
		if actual != expected {
			t.Errorf("actual %+v, expected %+v", actual, expected)
		}
	}
}

// fillValue sets every field that value has in this build, including those of later versions.
func fillValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[time.Time]():
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			fillValue(field)
		}
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fallthrough
	case kind == reflect.Array:
		for _, item := range value.Seq2() {
			fillValue(item)
		}
	case kind == reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf('A').Convert(value.Type()))
	}
}

func listFilledObjects() []canonicaljson.Object {
	objects := []canonicaljson.Object{&governance.Action{}, &protocol.Genesis{}}
	for _, object := range objects {
		fillValue(reflect.ValueOf(object).Elem())
	}
	return objects
}

// A field that WriteFields omits would be in files and on disk, but under no hash.
func TestLatestVersionEncodesEveryField(t *testing.T) {
	for _, object := range listFilledObjects() {
		expected, err := json.Marshal(object)
		if actual := canonicaljson.Encode(object, protocol.LatestVersion); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("canonical encoding %s, expected %s (error %v)", actual, expected, err)
		}
	}
}

// DecodeAction accepts only what the version's encoding contains, so a field outside it stays rejected.
func TestVersion1EncodesNoLaterField(t *testing.T) {
	released := bytes.ReplaceAll(readVectorFile(t), []byte(`\"`), []byte(`"`))
	// The vectors use this name as their example of a later field.
	released = bytes.ReplaceAll(released, []byte("quota_weight"), nil)
	fieldNamePattern := regexp.MustCompile(`"\w+":`)
	for _, object := range listFilledObjects() {
		for _, name := range fieldNamePattern.FindAll(canonicaljson.Encode(object, protocol.Version1), -1) {
			if !bytes.Contains(released, name) {
				t.Errorf("the version 1 encoding of %T has the later field %s", object, name)
			}
		}
	}
}

func FuzzStringsEncodeAsInRelease(f *testing.F) {
	for value := range 256 {
		f.Add(string([]byte{'a', byte(value)}))
	}
	f.Fuzz(func(t *testing.T, text string) {
		change := &governance.Change{Remove: []string{text}}
		expected, err := json.Marshal(change)
		if actual := change.Encode(); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("canonical encoding %s, expected %s (error %v)", actual, expected, err)
		}
	})
}
