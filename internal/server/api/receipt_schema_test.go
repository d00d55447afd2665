package api

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/danielgtaylor/huma/v2"
)

func TestReleasedReceiptsMatchTheOpenAPISchema(t *testing.T) {
	document := newOpenAPIConfig().OpenAPI
	for _, route := range (&server{}).listLedgerRoutes() {
		document.AddOperation(describeRoute(document.Components.Schemas, route))
	}
	schema := document.Paths["/v1/transfers/{debtor}/{id}/receipt"].Get.Responses["200"].Content["application/json"].Schema
	validate := func(receipt map[string]any) []error {
		var result huma.ValidateResult
		huma.Validate(document.Components.Schemas, schema, huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, receipt, &result)
		return result.Errors
	}
	paths, err := filepath.Glob("../../lab/compatibility/testdata/*/*receipt*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d receipts with error %v, expected at least one", len(paths), err)
	}
	for _, path := range paths {
		var receipt map[string]any
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, &receipt)
		}
		if err != nil {
			t.Fatal(err)
		}
		if violations := validate(receipt); len(violations) > 0 {
			t.Errorf("%s violates the schema: %v", path, violations)
		}
		delete(receipt, "proof")
		if len(validate(receipt)) == 0 {
			t.Errorf("%s matches the schema without its proof", path)
		}
	}
}
