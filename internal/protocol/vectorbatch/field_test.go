package vectorbatch

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func requireSupport(t testing.TB) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
}

func convertToInteger(value limbs) *big.Int {
	result := new(big.Int)
	for _, limb := range slices.Backward(value[:]) {
		result.Lsh(result, limbBits).Add(result, new(big.Int).SetUint64(limb))
	}
	return result
}

// drawElements mixes random limbs with those at the bounds of a carry.
func drawElements(random *rand.Rand) (result elements, integers [laneCount]*big.Int) {
	for lane := range laneCount {
		var value limbs
		for index := range value {
			candidates := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, 1<<52 - 1, random.Uint64N(1 << 52), random.Uint64N(1 << 52)}
			value[index] = candidates[random.IntN(len(candidates))]
			if index > 1 && lane%2 == 0 {
				value[index] = value[1]
			}
		}
		result.setLane(lane, value)
		integers[lane] = convertToInteger(value)
	}
	return result, integers
}

func TestFieldOperationsMatchBigIntegersAndKeepTheLimbBound(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(1, 1))
	for _, operation := range []struct {
		name      string
		apply     func(result, a, b *elements)
		reference func(result, a, b *big.Int) *big.Int
	}{{"sum", addElements, (*big.Int).Add}, {"difference", subtractElements, (*big.Int).Sub}, {"product", multiplyElements, (*big.Int).Mul}} {
		for range 5000 {
			a, aIntegers := drawElements(random)
			b, bIntegers := drawElements(random)
			operation.apply(&a, &a, &b)
			for lane := range laneCount {
				expected := operation.reference(new(big.Int), aIntegers[lane], bIntegers[lane])
				expected.Mod(expected, modulus)
				if actual := convertToInteger(a.reduceLane(lane)); actual.Cmp(expected) != 0 {
					t.Fatalf("the %s of %x and %x is %x, expected %x", operation.name, aIntegers[lane], bIntegers[lane], actual, expected)
				}
			}
			for index := range a {
				if limb := slices.Max(a[index][:]); limb >= 1<<51+1<<18 {
					t.Fatalf("limb %d of a %s is %#x, expected less than 2^51 + 2^18", index, operation.name, limb)
				}
			}
		}
	}
}
