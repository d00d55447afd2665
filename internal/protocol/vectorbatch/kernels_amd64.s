#include "go_asm.h"
#include "textflag.h"

// Each register holds one limb of eight field elements. field.go states the bounds.

#define LIMB_MASK Z30
#define NINETEEN Z31

#define BROADCAST(value, register) \
	MOVQ         value, AX; \
	VPBROADCASTQ AX, register

#define LOAD(pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(pointer), l0;   \
	VMOVDQU64 64(pointer), l1;  \
	VMOVDQU64 128(pointer), l2; \
	VMOVDQU64 192(pointer), l3; \
	VMOVDQU64 256(pointer), l4

#define STORE(offset, l0, l1, l2, l3, l4) \
	VMOVDQU64 l0, (offset+0)(DI);   \
	VMOVDQU64 l1, (offset+64)(DI);  \
	VMOVDQU64 l2, (offset+128)(DI); \
	VMOVDQU64 l3, (offset+192)(DI); \
	VMOVDQU64 l4, (offset+256)(DI)

#define LOAD_CONSTANTS \
	BROADCAST($0x7ffffffffffff, LIMB_MASK); \
	BROADCAST($19, NINETEEN)

#define SPLIT(limb, carry) \
	VPSRLQ $51, limb, carry; \
	VPANDQ LIMB_MASK, limb, limb

// CARRY_AND_STORE writes Z0 to Z4 at DI. Every carry is below 2^13, and 2^255 = 19.
#define CARRY_AND_STORE \
	SPLIT(Z0, Z5);                \
	SPLIT(Z1, Z6);                \
	SPLIT(Z2, Z7);                \
	SPLIT(Z3, Z8);                \
	SPLIT(Z4, Z9);                \
	VPMADD52LUQ NINETEEN, Z9, Z0; \
	VPADDQ      Z5, Z1, Z1;       \
	VPADDQ      Z6, Z2, Z2;       \
	VPADDQ      Z7, Z3, Z3;       \
	VPADDQ      Z8, Z4, Z4;       \
	STORE(0, Z0, Z1, Z2, Z3, Z4); \
	VZEROUPPER

// APPLY combines Z0 to Z4 with the element at DX.
#define APPLY(instruction) \
	instruction 0(DX), Z0, Z0;   \
	instruction 64(DX), Z1, Z1;  \
	instruction 128(DX), Z2, Z2; \
	instruction 192(DX), Z3, Z3; \
	instruction 256(DX), Z4, Z4

// func addElements(result, a, b *elements)
TEXT ·addElements(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	APPLY(VPADDQ)
	CARRY_AND_STORE
	RET

// func subtractElements(result, a, b *elements)
TEXT ·subtractElements(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)

	// Each limb of 4p exceeds 2^52, so no difference is negative.
	BROADCAST($0x1fffffffffffb4, Z5)
	BROADCAST($0x1ffffffffffffc, Z6)
	VPADDQ Z5, Z0, Z0
	VPADDQ Z6, Z1, Z1
	VPADDQ Z6, Z2, Z2
	VPADDQ Z6, Z3, Z3
	VPADDQ Z6, Z4, Z4
	APPLY(VPSUBQ)
	CARRY_AND_STORE
	RET

#define CLEAR(r0, r1, r2) \
	VPXORQ r0, r0, r0; \
	VPXORQ r1, r1, r1; \
	VPXORQ r2, r2, r2

// PRODUCT adds the low and the high 52 bits of Z25 times limb to one column.
#define PRODUCT(limb, low, high) \
	VPMADD52LUQ Z25, limb, low; \
	VPMADD52HUQ Z25, limb, high

// ROW multiplies Z20 to Z24 by the limb at offset(DX).
#define ROW(offset, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	VMOVDQU64 offset(DX), Z25; \
	PRODUCT(Z20, l0, h0);      \
	PRODUCT(Z21, l1, h1);      \
	PRODUCT(Z22, l2, h2);      \
	PRODUCT(Z23, l3, h3);      \
	PRODUCT(Z24, l4, h4)

// ADD_HIGH adds a column's high halves to the next column. Their weight of 2^52 is twice that column's.
#define ADD_HIGH(high, next) \
	VPADDQ high, high, high; \
	VPADDQ high, next, next

// FOLD adds 19 times column k+5 to column k.
#define FOLD(upper, lower) \
	VPMULLQ NINETEEN, upper, upper; \
	VPADDQ  upper, lower, lower

// func multiplyElements(result, a, b *elements)
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(SI, Z20, Z21, Z22, Z23, Z24)

	// Column k has its low halves in Zk, and its high halves in Z1k.
	CLEAR(Z0, Z1, Z2)
	CLEAR(Z3, Z4, Z5)
	CLEAR(Z6, Z7, Z8)
	CLEAR(Z10, Z11, Z12)
	CLEAR(Z13, Z14, Z15)
	CLEAR(Z16, Z17, Z18)
	ROW(0, Z0, Z1, Z2, Z3, Z4, Z10, Z11, Z12, Z13, Z14)
	ROW(64, Z1, Z2, Z3, Z4, Z5, Z11, Z12, Z13, Z14, Z15)
	ROW(128, Z2, Z3, Z4, Z5, Z6, Z12, Z13, Z14, Z15, Z16)
	ROW(192, Z3, Z4, Z5, Z6, Z7, Z13, Z14, Z15, Z16, Z17)
	ROW(256, Z4, Z5, Z6, Z7, Z8, Z14, Z15, Z16, Z17, Z18)

	// A column is then below 15 * 2^52, and after folding below 2^61.
	ADD_HIGH(Z10, Z1)
	ADD_HIGH(Z11, Z2)
	ADD_HIGH(Z12, Z3)
	ADD_HIGH(Z13, Z4)
	ADD_HIGH(Z14, Z5)
	ADD_HIGH(Z15, Z6)
	ADD_HIGH(Z16, Z7)
	ADD_HIGH(Z17, Z8)
	VPADDQ Z18, Z18, Z9
	FOLD(Z5, Z0)
	FOLD(Z6, Z1)
	FOLD(Z7, Z2)
	FOLD(Z8, Z3)
	FOLD(Z9, Z4)
	CARRY_AND_STORE
	RET

// MERGE loads the lanes in K1 from the elements at offset(pointer).
#define MERGE(offset, pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 (offset+0)(pointer), K1, l0;   \
	VMOVDQU64 (offset+64)(pointer), K1, l1;  \
	VMOVDQU64 (offset+128)(pointer), K1, l2; \
	VMOVDQU64 (offset+192)(pointer), K1, l3; \
	VMOVDQU64 (offset+256)(pointer), K1, l4

// func selectMultiples(result *addends, multiples *[9]signedAddends, digits *[8]int8)
TEXT ·selectMultiples(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ digits+16(FP), DX
	MOVQ $1, CX // The lane's bit.

lane:
	MOVBQSX (DX), SI
	MOVQ    SI, AX
	SARQ    $63, AX // All ones for a negative digit.
	XORQ    AX, SI
	SUBQ    AX, SI
	IMULQ   $signedAddends__size, SI
	ADDQ    multiples+8(FP), SI

	// For a negative digit, R8 reads each field's successor and R9 its predecessor.
	ANDQ  $(addends_difference-addends_sum), AX
	LEAQ  (SI)(AX*1), R8
	MOVQ  SI, R9
	SUBQ  AX, R9
	KMOVB CX, K1
	MERGE(addends_sum, R8, Z0, Z1, Z2, Z3, Z4)
	MERGE(addends_difference, R9, Z5, Z6, Z7, Z8, Z9)
	MERGE(addends_doubleZ, SI, Z10, Z11, Z12, Z13, Z14)
	MERGE(addends_scaledT, R8, Z16, Z17, Z18, Z19, Z20)
	INCQ  DX
	ADDB  CX, CX
	JNZ   lane

	STORE(addends_sum, Z0, Z1, Z2, Z3, Z4)
	STORE(addends_difference, Z5, Z6, Z7, Z8, Z9)
	STORE(addends_doubleZ, Z10, Z11, Z12, Z13, Z14)
	STORE(addends_scaledT, Z16, Z17, Z18, Z19, Z20)
	VZEROUPPER
	RET
