package slotvote

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block's hash is its path from genesis, so "ab" extends "a".
func extendsPath(block, ancestor protocol.Hash) bool {
	return strings.HasPrefix(string(block[:]), strings.TrimRight(string(ancestor[:]), "\x00"))
}

func newStatement(kind protocol.VoteKind, position uint64, path string) protocol.Statement {
	statement := protocol.Statement{Kind: kind, View: protocol.View{Number: position}}
	copy(statement.Checkpoint.Block[:], path)
	return statement
}

func newNotarize(position uint64, path string) protocol.Statement {
	return newStatement(protocol.VoteNotarize, position, path)
}

func TestNotarizeRules(t *testing.T) {
	history := NewHistory(extendsPath)
	history.RecordVote(newNotarize(7, "aa"))
	history.RecordVote(newNotarize(5, "a"))
	history.RecordVote(newStatement(protocol.VoteFinalize, 5, "a"))
	epochEnd := newNotarize(6, "ab")
	epochEnd.Checkpoint.NextConfiguration = protocol.Hash{1}
	repeatedEnd := epochEnd
	repeatedEnd.View.Number = 8
	for name, testCase := range map[string]struct {
		vote, justification protocol.Statement
		expected            bool
	}{
		"conflict with an own vote":   {newNotarize(8, "ab"), newNotarize(5, "a"), true},
		"notarization above the lock": {newNotarize(8, "bb"), newNotarize(6, "b"), true},
		"lower slot in a later view":  {newNotarize(PackPosition(1, 2), "a"), newNotarize(5, "a"), true},
		"repeated end of the epoch":   {repeatedEnd, epochEnd, true},
		"used position":               {newNotarize(7, "ab"), newNotarize(5, "a"), false},
		"notarization below the lock": {newNotarize(8, "bb"), newNotarize(4, "b"), false},
		"other chain":                 {newNotarize(8, "bb"), newNotarize(5, "a"), false},
		"later justification":         {newNotarize(8, "bb"), newNotarize(9, "b"), false},
		"beyond the end of the epoch": {newNotarize(8, "aba"), epochEnd, false},
	} {
		if actual := history.PermitsNotarize(testCase.vote, testCase.justification); actual != testCase.expected {
			t.Errorf("%s: PermitsNotarize is %t, expected %t", name, actual, testCase.expected)
		}
	}
}

// Three honest signers cast any vote that their History permits. The fourth signs everything.
func TestPermittedVotesNeverFork(t *testing.T) {
	const positionCount, honestQuorum = 6, 2
	paths, conflictCount := []string{"a", "b", "aa", "ab", "ba"}, 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		histories, truncations := [3]*History{NewHistory(extendsPath), NewHistory(extendsPath), NewHistory(extendsPath)}, [3]uint64{}
		voters := map[protocol.Statement]map[int]bool{}
		certified := map[protocol.VoteKind][]protocol.Statement{protocol.VoteNotarize: {newNotarize(0, "")}}
		vote := newNotarize(1, "a")
		for range 100 {
			signer, notarizations := random.IntN(3), certified[protocol.VoteNotarize]
			history, notarization := histories[signer], notarizations[random.IntN(len(notarizations))]
			var isPermitted bool
			switch choice := random.IntN(10); {
			case choice == 0:
				truncations[signer] = max(truncations[signer], notarization.View.Number)
				history.ForgetVotesBelow(truncations[signer])
			case choice < 4:
				vote, isPermitted = notarization, notarization.View.Number > 0 && history.PermitsFinalize(notarization)
				vote.Kind = protocol.VoteFinalize
			default:
				if choice < 6 || vote.Kind != protocol.VoteNotarize {
					vote = newNotarize(min(positionCount, max(history.GetLastVote().View.Number, history.GetLock())+1), paths[random.IntN(len(paths))])
				}
				isPermitted = history.PermitsNotarize(vote, notarization)
			}
			if !isPermitted || vote.View.Number < truncations[signer] || voters[vote][signer] {
				continue
			}
			history.RecordVote(vote)
			if voters[vote] == nil {
				voters[vote] = map[int]bool{}
			}
			voters[vote][signer] = true
			if len(voters[vote]) == honestQuorum {
				certified[vote.Kind] = append(certified[vote.Kind], vote)
			}
		}
		for _, final := range certified[protocol.VoteFinalize] {
			for _, other := range certified[protocol.VoteNotarize] {
				switch {
				case extendsPath(other.Checkpoint.Block, final.Checkpoint.Block):
				case other.View.Number >= final.View.Number:
					t.Fatalf("seed %d: %+v is notarized above the finalization %+v", seed, other, final)
				case !extendsPath(final.Checkpoint.Block, other.Checkpoint.Block):
					conflictCount++
				}
			}
		}
	}
	if conflictCount < 100 {
		t.Errorf("%d finalizations followed a conflicting notarization, expected at least 100", conflictCount)
	}
}

// A forgotten vote may be a finalize vote.
func TestForgottenVotesKeepTheirLock(t *testing.T) {
	history := NewHistory(extendsPath)
	history.ForgetVotesBelow(5)
	for position, expected := range map[uint64]bool{4: false, 5: true} {
		if actual := history.PermitsNotarize(newNotarize(8, "aa"), newNotarize(position, "a")); actual != expected {
			t.Errorf("justification at %d: PermitsNotarize is %t, expected %t", position, actual, expected)
		}
	}
}
