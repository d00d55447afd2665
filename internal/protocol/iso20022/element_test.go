package iso20022

import (
	"encoding/xml"
	"testing"

	"github.com/go-json-experiment/json"
)

func TestReservedNamespaceIsNeverDeclared(t *testing.T) {
	for attribute, expected := range map[string]string{
		`"@xmlns":"http://www.w3.org/2000/xmlns/"`:           `<A></A>`,
		`"@xmlns":"http://www.w3.org/XML/1998/namespace"`:    `<A></A>`,
		`"@{http://www.w3.org/2000/xmlns/}a":"1"`:            `<A></A>`,
		`"@xmlns":"urn:a"`:                                   `<A xmlns="urn:a"></A>`,
		`"@{http://www.w3.org/XML/1998/namespace}lang":"sv"`: `<A xml:lang="sv"></A>`,
	} {
		element := &Element{Name: "A"}
		if err := json.Unmarshal([]byte("{"+attribute+"}"), element); err != nil {
			t.Fatal(err)
		}
		if actual, err := xml.Marshal(element); err != nil || string(actual) != expected {
			t.Errorf("%s: expected %s, actual %s with error %v", attribute, expected, actual, err)
		}
	}
}
