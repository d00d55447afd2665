package dag

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

type vectorBlock struct {
	ID                                   string
	ExpectedScore                        uint64
	Parents, ExpectedBlues, ExpectedReds []string
}

// checkVector uses the expected blue score as the slot. With a constant priority, the hash then decides all ties.
func checkVector(t *testing.T, k int, genesisID string, blocks []vectorBlock) *fixture {
	config := makeConfig(makeParameters(k, 100, 100), 1000)
	config.GenesisHash = makeHash(genesisID)
	f := newFixture(t, config)
	for _, expected := range blocks {
		block := f.addBlock(expected.ID, protocol.Slot(expected.ExpectedScore), expected.Parents...)
		blues, reds := splitByColor(block)
		assertEqual(t, "blues of "+expected.ID, strings.Join(expected.ExpectedBlues, " "), joinNames(blues))
		assertEqual(t, "reds of "+expected.ID, strings.Join(expected.ExpectedReds, " "), joinNames(reds))
		assertEqual(t, "blue score of "+expected.ID, expected.ExpectedScore, block.BlueScore)
	}
	return f
}

func TestPublicVectors(t *testing.T) {
	paths, err := filepath.Glob("../../../../shared/ghostdag/vectors/*.json")
	if err != nil || len(paths) == 0 {
		t.Skip("the public GHOSTDAG vectors are absent")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			data, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			var vector struct {
				K         int
				GenesisID string
				Blocks    []vectorBlock
			}
			if err := json.Unmarshal(data, &vector); err != nil {
				t.Fatal(err)
			}
			checkVector(t, vector.K, vector.GenesisID, vector.Blocks)
		})
	}
}

// TestPaperFigure3 colors figure 3 of the PHANTOM GHOSTDAG paper. V is the virtual block.
func TestPaperFigure3(t *testing.T) {
	makeBlock := func(id string, score uint64, parents, blues, reds string) vectorBlock {
		return vectorBlock{id, score, strings.Fields(parents), strings.Fields(blues), strings.Fields(reds)}
	}
	f := checkVector(t, 3, "A", []vectorBlock{
		makeBlock("B", 1, "A", "A", ""),
		makeBlock("C", 1, "A", "A", ""),
		makeBlock("D", 1, "A", "A", ""),
		makeBlock("E", 1, "A", "A", ""),
		makeBlock("F", 3, "B C", "C B", ""),
		makeBlock("H", 4, "C D E", "E C D", ""),
		makeBlock("I", 2, "E", "E", ""),
		makeBlock("J", 6, "F H", "H F", "B"),
		makeBlock("K", 6, "B H I", "H I", "B"),
		makeBlock("L", 4, "D I", "I D", ""),
		makeBlock("M", 7, "F K", "K", "F"),
		makeBlock("V", 8, "J L M", "M", "L J"),
	})
	assertEqual(t, "order", "A E C D H B I K F M L J V", joinNames(getOrder(f.getNamed("V"))))
}
