package vectorbatch

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// A scalar has 64 signed digits of 4 bits, each from -8 to 8.
	digitBits  = 4
	digitCount = 64
	maxDigit   = 8
	// maxGroupCount keeps the tables of one pass within the second-level cache.
	maxGroupCount = 24
	cofactorBits  = 3
)

// term is an encoded point with its coefficient.
type term struct {
	point       [32]byte
	coefficient scalar.Scalar
}

// signedAddends also covers the negated points, which swap sum and difference, and have negatedT for scaledT.
type signedAddends struct {
	addends
	negatedT elements
}

// group is one term per lane.
type group struct {
	multiples [maxDigit + 1]signedAddends // Element n is n times the points.
	digits    [digitCount][laneCount]int8
}

// workspace has no pointers and is large, so the allocator aligns it to a page.
type workspace struct {
	calculator
	total, partial points
	groups         [maxGroupCount]group
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// hasSmallOrderSum reports whether every point is on the curve, and 8 times the sum of terms is the identity.
func hasSmallOrderSum(terms []term) bool {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	w.total = identity
	for pass := range slices.Chunk(terms, maxGroupCount*laneCount) {
		groupCount := 0
		for lanes := range slices.Chunk(pass, laneCount) {
			isOnCurve := w.prepareGroup(&w.groups[groupCount], lanes)
			if !isOnCurve {
				return false
			}
			groupCount++
		}
		w.addGroups(w.groups[:groupCount])
	}
	w.sumLanes(&w.total)
	for range cofactorBits {
		w.addPoints(&w.total, &w.total)
	}
	return w.total.isIdentity(0)
}

func (w *workspace) prepareGroup(g *group, terms []term) (isOnCurve bool) {
	isOnCurve = w.partial.decodePoints(terms)
	w.addends.setPoints(&w.partial)
	w.partial = identity
	for digit := range g.multiples {
		if digit > 0 {
			w.addAddends(&w.partial, &w.addends)
		}
		multiple := &g.multiples[digit]
		multiple.setPoints(&w.partial)
		subtractElements(&multiple.negatedT, &zero, &multiple.scaledT)
	}
	clear(g.digits[:])
	for lane := range terms {
		for position, digit := range terms[lane].coefficient.ToRadix16() {
			g.digits[position][lane] = digit
		}
	}
	return isOnCurve
}

// addGroups adds the terms of groups to the total by Straus's method, in which they share the doublings.
func (w *workspace) addGroups(groups []group) {
	w.partial = identity
	hasTerms := false
	for position := digitCount - 1; position >= 0; position-- {
		for count := 0; hasTerms && count < digitBits; count++ {
			w.addPoints(&w.partial, &w.partial)
		}
		for index := range groups {
			if g := &groups[index]; g.digits[position] != [laneCount]int8{} {
				selectMultiples(&w.addends, &g.multiples, &g.digits[position])
				w.addAddends(&w.partial, &w.addends)
				hasTerms = true
			}
		}
	}
	w.addPoints(&w.total, &w.partial)
}
