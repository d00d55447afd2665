package receiptbuilder

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// compareJSON returns an error that names the first field in which two valid documents differ.
func compareJSON(expected, actual []byte) error {
	expectedFields, actualFields := map[string]json.Token{}, map[string]json.Token{}
	if err := flattenJSON(expected, expectedFields); err != nil {
		return err
	}
	if err := flattenJSON(actual, actualFields); err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(expectedFields)) {
		actualValue, isPresent := actualFields[path]
		if !isPresent {
			return fmt.Errorf("field %s is missing", path)
		}
		if expectedValue := expectedFields[path]; actualValue != expectedValue {
			return fmt.Errorf("field %s is %.200q, but the proof gives %.200q", path, formatToken(actualValue), formatToken(expectedValue))
		}
		delete(actualFields, path)
	}
	if len(actualFields) > 0 {
		return fmt.Errorf("field %.200q is not covered by the proof", slices.Min(slices.Collect(maps.Keys(actualFields))))
	}
	return nil
}

func formatToken(token json.Token) string { return fmt.Sprint(token) }

// These limits exceed what any receipt needs, and bound the memory of the paths.
const (
	maxJSONDepth      = 12
	maxFieldNameBytes = 64
)

// flattenJSON stores each value of a document under its path, such as .proof.inclusion_path[2].
func flattenJSON(data []byte, fields map[string]json.Token) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return flattenValue(decoder, "", 0, fields)
}

func flattenValue(decoder *json.Decoder, path string, depth int, fields map[string]json.Token) error {
	token, err := decoder.Token()
	if err != nil {
		return err
	}
	// Parsers disagree about a repeated field, so one could show a value that was never verified.
	if _, isRepeated := fields[path]; isRepeated || depth > maxJSONDepth {
		return fmt.Errorf("field %.200q is repeated or nested deeper than %d levels", path, maxJSONDepth)
	}
	fields[path] = token
	delimiter, isContainer := token.(json.Delim)
	if !isContainer {
		return nil
	}
	for index := 0; decoder.More(); index++ {
		childPath := fmt.Sprintf("%s[%d]", path, index)
		if delimiter == '{' {
			if childPath, err = readFieldPath(decoder, path); err != nil {
				return err
			}
		}
		if err := flattenValue(decoder, childPath, depth+1, fields); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// readFieldPath refuses a name that could imitate the path of a nested field.
func readFieldPath(decoder *json.Decoder, parentPath string) (string, error) {
	token, err := decoder.Token()
	if err != nil {
		return "", err
	}
	name := formatToken(token)
	if len(name) > maxFieldNameBytes || strings.ContainsAny(name, ".[") {
		return "", fmt.Errorf("field %.200q is not covered by the proof", parentPath+"."+name)
	}
	return parentPath + "." + name, nil
}
