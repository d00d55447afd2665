package datagram

const (
	windowWordCount = 128
	// windowSize is the distance from the largest number within which a replayWindow is exact.
	windowSize = (windowWordCount - 1) * 64
)

// replayWindow records the latest numbers, as in RFC 6479. Older numbers count as seen.
type replayWindow struct {
	largestNumber uint64
	words         [windowWordCount]uint64
}

func (w *replayWindow) containsNumber(number uint64) bool {
	if number > w.largestNumber {
		return false
	}
	return w.largestNumber/64-number/64 >= windowWordCount || w.words[number/64%windowWordCount]>>(number%64)&1 != 0
}

func (w *replayWindow) addNumber(number uint64) {
	if w.containsNumber(number) {
		return
	}
	if number > w.largestNumber {
		for offset := range min(number/64-w.largestNumber/64, windowWordCount) {
			w.words[(number/64-offset)%windowWordCount] = 0
		}
		w.largestNumber = number
	}
	w.words[number/64%windowWordCount] |= 1 << (number % 64)
}
