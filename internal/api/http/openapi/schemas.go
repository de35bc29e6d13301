package openapi

import (
	"reflect"
	"strings"

	"github.com/invopop/jsonschema"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// schemaSet collects the named schemas of the bodies.
type schemaSet struct {
	// The server sends every member that lacks omitempty, so a response's schema requires those. A request may omit
	// them, so a type that occurs in both gets the request's schema.
	requests, responses jsonschema.Definitions
}

// addType returns the schema of value's type, and adds the named schemas that it refers to.
// Bytes have no "format: byte", with which ogen's client would send each absent one as null, and be refused.
func (s *schemaSet) addType(value any, isRequest bool) *jsonschema.Schema {
	reflector := jsonschema.Reflector{
		Anonymous: true, Namer: nameSchema, RequiredFromJSONSchemaTags: isRequest,
		AllowAdditionalProperties: true, // A later release may add members to a response.
		Mapper: func(mapped reflect.Type) *jsonschema.Schema {
			if mapped.Kind() == reflect.Int64 || mapped.Kind() == reflect.Uint64 { // Or a client would use 32 bits.
				return &jsonschema.Schema{Type: "integer", Format: "int64"}
			}
			return nil
		},
	}
	schema, definitions := reflector.Reflect(value), s.responses
	if isRequest {
		definitions = s.requests
	}
	for name, definition := range schema.Definitions {
		markNullable(definition)
		definitions[name] = definition
	}
	schema.Version, schema.Definitions = "", nil
	return schema
}

// markNullable allows null for the durations that can be unknown.
func markNullable(definition *jsonschema.Schema) {
	for _, name := range definition.Required {
		if name == "staleness_ms" || name == "report_age_ms" {
			definition.Properties.Set(name,
				&jsonschema.Schema{Format: "int64", Extras: map[string]any{"type": []string{"integer", "null"}}})
		}
	}
}

// nameSchema turns List[path.Site] into SiteList, and itemJSON into Item.
func nameSchema(named reflect.Type) string {
	name := strings.TrimSuffix(named.Name(), "JSON")
	switch {
	case name == "":
		return ""
	case named == reflect.TypeFor[system.Revocation](): // These two have the name of another type.
		return "RevocationRecord"
	case named == reflect.TypeFor[apitypes.RollbackPreview]():
		return "RollbackChanges"
	case strings.HasPrefix(name, "List["):
		return strings.TrimSuffix(name[strings.LastIndex(name, ".")+1:], "]") + "List"
	default:
		return strings.ToUpper(name[:1]) + name[1:]
	}
}
