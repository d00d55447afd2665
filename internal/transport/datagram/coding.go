package datagram

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/klauspost/reedsolomon"
)

const (
	maxDataCount   = 64
	maxParityCount = 20
	// targetFailureProbability is the accepted share of messages that need a retransmission under independent loss.
	targetFailureProbability = 0.001
	// The parity assumes lossSafetyFactor times the measured random loss.
	lossSafetyFactor = 1.3
	// Unless the link is full, the parity is ready for minAssumedLossRatio before that has been measured.
	minAssumedLossRatio = 0.008
)

// layout divides a message into groupCount Reed-Solomon groups of dataCount symbols. The end is padded with zeros.
type layout struct{ groupCount, dataCount, symbolSizeBytes int }

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func computeLayout(sizeBytes int) layout {
	const alignmentBytes = 64 // For the SIMD coder.
	symbolCount := divideRoundingUp(sizeBytes, maxSymbolSizeBytes)
	if symbolCount == 1 {
		return layout{1, 1, sizeBytes}
	}
	groupCount := divideRoundingUp(symbolCount, maxDataCount)
	dataCount := divideRoundingUp(symbolCount, groupCount)
	return layout{groupCount, dataCount, divideRoundingUp(sizeBytes, groupCount*dataCount*alignmentBytes) * alignmentBytes}
}

// computeParityCount returns the parity symbols per group that achieve targetFailureProbability.
func (l layout) computeParityCount(randomLossRatio float64) (parityCount int) {
	lossRatio := lossSafetyFactor * randomLossRatio
	term := math.Pow(1-lossRatio, float64(l.dataCount)) // The terms are those of the negative binomial distribution.
	for sum := term; (1-sum)*float64(l.groupCount) > targetFailureProbability && parityCount < maxParityCount; sum += term {
		parityCount++
		term *= lossRatio * float64(l.dataCount+parityCount-1) / float64(parityCount)
	}
	return parityCount
}

var coders [maxDataCount + 1][maxParityCount + 1]atomic.Pointer[reedsolomon.Encoder]

// getCoder uses a Cauchy matrix, whose rows do not depend on parityCount, so a receiver need not know the sender's count.
func getCoder(dataCount, parityCount int) reedsolomon.Encoder {
	if coder := coders[dataCount][parityCount].Load(); coder != nil {
		return *coder
	}
	// The inversion cache would grow with every new loss pattern.
	coder, err := reedsolomon.New(dataCount, parityCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("create a coder for %d data and %d parity symbols: %v", dataCount, parityCount, err))
	}
	coders[dataCount][parityCount].Store(&coder)
	return coder
}

// Message is a payload with its parity, which all recipients share. Only one goroutine at a time may pass it to SendMessage.
type Message struct {
	layout
	class   Class
	payload []byte
	// paddedTail holds the data symbols from the first one that payload does not fill.
	paddedTail []byte
	// parity has the parity symbols by index, and then by group. A larger one replaces it, so a reference stays valid.
	parity []byte
}

// NewMessage takes a payload of 1 to MaxMessageSizeBytes, which must not change afterwards.
func NewMessage(class Class, payload []byte) *Message {
	m := &Message{layout: computeLayout(len(payload)), class: class, payload: payload}
	if m.dataCount > 1 {
		tailOffset := len(payload) / m.symbolSizeBytes * m.symbolSizeBytes
		m.paddedTail = make([]byte, m.groupCount*m.dataCount*m.symbolSizeBytes-tailOffset)
		copy(m.paddedTail, payload[tailOffset:])
	}
	return m
}

// getSymbol takes a result of encodeParity. Every symbol of a message of one symbol is the unpadded payload.
func (m *Message) getSymbol(parity []byte, groupIndex, symbolIndex int) []byte {
	offset := (groupIndex*m.dataCount + symbolIndex) * m.symbolSizeBytes
	tailOffset := len(m.payload) / m.symbolSizeBytes * m.symbolSizeBytes
	switch {
	case m.dataCount == 1:
		return m.payload
	case symbolIndex >= m.dataCount:
		return parity[((symbolIndex-m.dataCount)*m.groupCount+groupIndex)*m.symbolSizeBytes:][:m.symbolSizeBytes]
	case offset >= tailOffset:
		return m.paddedTail[offset-tailOffset:][:m.symbolSizeBytes]
	}
	return m.payload[offset:][:m.symbolSizeBytes]
}

// encodeParity returns at least parityCount symbols per group.
func (m *Message) encodeParity(parityCount int) []byte {
	if m.dataCount == 1 || len(m.parity) >= parityCount*m.groupCount*m.symbolSizeBytes {
		return m.parity
	}
	const parityStep = 4 // The rounding lets recipients with similar loss share one encoding.
	parityCount = (parityCount + parityStep - 1) / parityStep * parityStep
	m.parity = make([]byte, parityCount*m.groupCount*m.symbolSizeBytes)
	symbols := make([][]byte, m.dataCount+parityCount)
	for groupIndex := range m.groupCount {
		for symbolIndex := range symbols {
			symbols[symbolIndex] = m.getSymbol(m.parity, groupIndex, symbolIndex)
		}
		if err := getCoder(m.dataCount, parityCount).Encode(symbols); err != nil {
			panic(fmt.Sprintf("encode symbols of equal size: %v", err))
		}
	}
	return m.parity
}

// receivedSymbol is a pooled copy of a symbol of a message with several.
type receivedSymbol struct {
	data        *[maxSymbolSizeBytes]byte
	symbolIndex uint8
}

// decodeGroup fills output, which has the size of the group's data, from as many distinct symbols as the group has data symbols.
func decodeGroup(output []byte, received []receivedSymbol) {
	dataCount, symbolSizeBytes, needsDecoding := len(received), len(output)/len(received), false
	symbols := make([][]byte, dataCount+maxParityCount)
	for index := range dataCount { // The decoder writes a missing symbol into the capacity of its empty slice.
		symbols[index] = output[index*symbolSizeBytes:][:0:symbolSizeBytes]
	}
	for _, symbol := range received {
		if int(symbol.symbolIndex) < dataCount {
			symbols[symbol.symbolIndex] = append(symbols[symbol.symbolIndex], symbol.data[:symbolSizeBytes]...)
		} else {
			symbols[symbol.symbolIndex], needsDecoding = symbol.data[:symbolSizeBytes], true
		}
	}
	if needsDecoding {
		if err := getCoder(dataCount, maxParityCount).ReconstructData(symbols); err != nil {
			panic(fmt.Sprintf("decode %d distinct symbols of equal size: %v", dataCount, err))
		}
	}
}
