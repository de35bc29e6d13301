package openapi

import (
	"reflect"
	"testing"

	"github.com/invopop/jsonschema"
)

// Two types with one name would silently share one schema.
func TestSchemaNamesAreUnique(t *testing.T) {
	typeByName := map[string]reflect.Type{}
	reflector := jsonschema.Reflector{Namer: func(named reflect.Type) string {
		name := nameSchema(named)
		_, hasAlias := named.MethodByName("JSONSchemaAlias")
		if name == "" || hasAlias || named.Kind() != reflect.Struct {
			return name
		}
		if other, found := typeByName[name]; found && other != named {
			t.Errorf("%v and %v are both named %s", named, other, name)
		}
		typeByName[name] = named
		return name
	}}
	for _, described := range listOperations() {
		for _, body := range []any{described.request, described.response} {
			if body != nil {
				reflector.Reflect(body)
			}
		}
	}
	if typeByName["Item"] == nil || typeByName["SiteList"] == nil {
		t.Errorf("named types %v, expected Item and SiteList among them", typeByName)
	}
}
