package protocol

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Errors of ParseAmount. They correspond to the ISO 20022 reasons AM12 and CH20.
var (
	ErrInvalidAmount   = errors.New("invalid amount")
	ErrAmountPrecision = errors.New("too many decimal digits")
)

// ParseAmount converts a plain decimal string to minor units. It never rounds: digits beyond
// exponent must be zero.
func ParseAmount(text string, exponent uint8) (uint64, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	if len(whole)+len(fraction) == 0 || strings.Trim(whole, "0123456789") != "" || strings.Trim(fraction, "0123456789") != "" {
		return 0, fmt.Errorf("%w: %.40q is not a plain decimal number such as 1234.50", ErrInvalidAmount, text)
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > int(exponent) {
		return 0, fmt.Errorf("%w: %.40q has %d, and the currency allows %d", ErrAmountPrecision, text, len(fraction), exponent)
	}
	minorUnits, err := strconv.ParseUint("0"+whole+fraction+strings.Repeat("0", int(exponent)-len(fraction)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: %.40q exceeds 2^64 - 1 minor units", ErrInvalidAmount, text)
	}
	return minorUnits, nil
}

// FormatAmount converts minor units to a decimal string with exactly exponent decimal digits.
func FormatAmount(minorUnits uint64, exponent uint8) string {
	digits := strconv.FormatUint(minorUnits, 10)
	if exponent == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, int(exponent)+1-len(digits))) + digits
	return digits[:len(digits)-int(exponent)] + "." + digits[len(digits)-int(exponent):]
}
