package vectorbatch

import "encoding/binary"

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// limbs is an integer modulo p = 2^255 - 19, in radix 2^51 with the lowest limb first.
type limbs [limbCount]uint64

// elements is one field element per lane, indexed by limb and then by lane. Every limb must be below 2^52, the
// width of the multiplier. Each operation returns limbs below 2^51 + 2^18.
type elements [limbCount][laneCount]uint64

var (
	zero elements
	one  = broadcastLimbs(limbs{1})
	// curveD is -121665/121666.
	curveD               = broadcastLimbs(limbs{929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575})
	squareRootOfMinusOne = broadcastLimbs(limbs{1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133})
)

func broadcastLimbs(value limbs) (result elements) {
	for lane := range laneCount {
		result.setLane(lane, value)
	}
	return result
}

// decodeLimbs reads 255 little-endian bits. The result may exceed p.
func decodeLimbs(encoded *[32]byte) (value limbs) {
	for index := range value {
		offset := min(index*limbBits/8, len(encoded)-8)
		value[index] = binary.LittleEndian.Uint64(encoded[offset:]) >> (index*limbBits - 8*offset) & limbMask
	}
	return value
}

func (e *elements) setLane(lane int, value limbs) {
	for index, limb := range value {
		e[index][lane] = limb
	}
}

func (e *elements) copyLane(source *elements, lane int) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = source[0][lane], source[1][lane], source[2][lane], source[3][lane], source[4][lane]
}

// reduceLane returns the canonical value of a lane, which is below p.
func (e *elements) reduceLane(lane int) (value limbs) {
	// The value is below 2p, and at least p exactly if adding 19 overflows 255 bits.
	carry := uint64(19)
	for index := range value {
		carry = (e[index][lane] + carry) >> limbBits
	}
	carry *= 19
	for index := range value {
		sum := e[index][lane] + carry
		value[index], carry = sum&limbMask, sum>>limbBits
	}
	return value
}

// squareAndMultiply sets result to base^(2^squaringCount) * factor. result must not alias factor.
func squareAndMultiply(result, base *elements, squaringCount int, factor *elements) {
	multiplyElements(result, base, base)
	for range squaringCount - 1 {
		multiplyElements(result, result, result)
	}
	multiplyElements(result, result, factor)
}

// raiseToRootExponent sets result to x^((p-5)/8), which is x^(2^252 - 3). result must not alias x.
func raiseToRootExponent(result, x *elements) {
	var x2, x4, x5, x10, x20, x40, x50, x100, x200, x250 elements // xN is x^(2^N - 1).
	squareAndMultiply(&x2, x, 1, x)
	squareAndMultiply(&x4, &x2, 2, &x2)
	squareAndMultiply(&x5, &x4, 1, x)
	squareAndMultiply(&x10, &x5, 5, &x5)
	squareAndMultiply(&x20, &x10, 10, &x10)
	squareAndMultiply(&x40, &x20, 20, &x20)
	squareAndMultiply(&x50, &x40, 10, &x10)
	squareAndMultiply(&x100, &x50, 50, &x50)
	squareAndMultiply(&x200, &x100, 100, &x100)
	squareAndMultiply(&x250, &x200, 50, &x50)
	squareAndMultiply(result, &x250, 2, x)
}
