package http

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/accesstest"
)

// strictDescription is /openapi.json, changed so that a member that it does not name is invalid.
type strictDescription struct {
	compiler *jsonschema.Compiler
	// operations has each operation by its method and path, with "*" for a path parameter.
	operations map[string]map[string]any
}

func fetchDescription(t *testing.T) *strictDescription {
	response := newFixture(t).expectResponse("", "GET /openapi.json", 200, `"openapi": "3.1.0"`)
	decoded, err := jsonschema.UnmarshalJSON(response.Body)
	testutil.RequireNoError(t, err)
	document := decoded.(map[string]any)
	for _, schema := range findMember(document, "components", "schemas").(map[string]any) {
		if findMember(schema, "properties") != nil {
			schema.(map[string]any)["additionalProperties"] = false
		}
	}
	description := &strictDescription{jsonschema.NewCompiler(), map[string]map[string]any{}}
	testutil.RequireNoError(t, description.compiler.AddResource("urn:openapi", document))
	for path, methods := range document["paths"].(map[string]any) {
		for method, operation := range methods.(map[string]any) {
			pattern := strings.NewReplacer("{key}", "*", "{name}", "*").Replace(path)
			description.operations[strings.ToUpper(method)+" "+pattern] = operation.(map[string]any)
		}
	}
	return description
}

func (d *strictDescription) findOperation(served *route) map[string]any {
	if served.isSubrequest {
		return d.operations[served.method+" "+strings.TrimSuffix(served.pattern, "*")]
	}
	return d.operations[served.method+" "+served.pattern]
}

func findMember(value any, names ...string) any {
	for _, name := range names {
		object, _ := value.(map[string]any)
		value = object[name]
	}
	return value
}

func (d *strictDescription) checkBody(t *testing.T, request string, reference any, body string) {
	t.Helper()
	if reference == nil {
		t.Fatalf("%s: no schema describes the body %.200s", request, body)
	}
	schema, err := d.compiler.Compile("urn:openapi" + reference.(string))
	testutil.RequireNoError(t, err)
	decoded, err := jsonschema.UnmarshalJSON(strings.NewReader(body))
	if err == nil {
		err = schema.Validate(decoded)
	}
	if err != nil {
		t.Errorf("%s: body %.500s: %v", request, body, err)
	}
}

func TestDescriptionHasEachRouteWithItsParameters(t *testing.T) {
	description := fetchDescription(t)
	routes := slices.DeleteFunc(buildRoutes(), func(listed route) bool { return listed.access == AccessFollower })
	operationIDs := map[any]bool{}
	for _, listed := range routes {
		operation := description.findOperation(&listed)
		if operation == nil {
			t.Fatalf("%s %s is not described", listed.method, listed.pattern)
		}
		operationIDs[operation["operationId"]] = true
		var names []string
		for _, parameter := range operation["parameters"].([]any) {
			if findMember(parameter, "in") == "query" {
				names = append(names, findMember(parameter, "name").(string))
			}
		}
		if isPublic := operation["security"] != nil; !slices.Equal(names, listed.parameters) ||
			isPublic != (listed.access == AccessPublic) {
			t.Errorf("%s %s: parameters %q, public %t; expected %q and access %d", listed.method, listed.pattern, names,
				isPublic, listed.parameters, listed.access)
		}
	}
	if len(description.operations) != len(routes) || len(operationIDs) != len(routes) {
		t.Errorf("%d operations with %d IDs, expected %d", len(description.operations), len(operationIDs), len(routes))
	}
}

func TestDescriptionRefusesRoutesThatItDoesNotMatch(t *testing.T) {
	withParameter := buildRoutes()
	withParameter[0].parameters = append(withParameter[0].parameters, "colour")
	for expected, routes := range map[string][]route{
		"GET /v1/new":  append(buildRoutes(), route{method: "GET", pattern: "/v1/new"}),
		"GET /v1/kv/*": buildRoutes()[1:],
		"colour":       withParameter,
	} {
		if _, err := describeRoutes(routes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one that names %s", err, expected)
		}
	}
}

// The access table has a request that succeeds for every route.
func TestRequestsAndResponsesMatchTheDescription(t *testing.T) {
	description, caller := fetchDescription(t), accesstest.StartAdministrator(t)
	handler := New(Config{Service: caller.Service, IsLoopback: true})
	caller.SeedOverlays(t)
	rolloutID := "1"
	for _, row := range accessTable {
		parts := append(strings.SplitN(strings.ReplaceAll(row.request, "ROLLOUT_ID", rolloutID), " ", 3), "")
		sent, response := httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
		sent.Header.Set("Authorization", "Bearer "+caller.Secret)
		served, err := handler.findRoute(&exchange{request: sent, writer: response})
		testutil.RequireNoError(t, err)
		if served.access == AccessFollower || served.pattern == "/v1/watch" || served.pattern == "/openapi.json" {
			continue
		}
		operation := description.findOperation(served)
		for _, parameter := range operation["parameters"].([]any) {
			if name := findMember(parameter, "name").(string); findMember(parameter, "required") == true &&
				findMember(parameter, "in") == "query" && !sent.URL.Query().Has(name) {
				t.Errorf("%s lacks the parameter %s, which the description requires", row.request, name)
			}
		}
		if strings.HasPrefix(parts[2], "{") {
			description.checkBody(t, row.request,
				findMember(operation, "requestBody", "content", "application/json", "schema", "$ref"), parts[2])
		}
		if handler.ServeHTTP(response, sent); response.Code != 200 {
			t.Fatalf("%s: status %d: %s", row.request, response.Code, response.Body)
		}
		if row.request == ownRollout {
			rolloutID = indexPattern.FindStringSubmatch(response.Body.String())[1]
		}
		contentType := response.Header().Get("Content-Type")
		schema := findMember(operation, "responses", "200", "content", contentType, "schema")
		if contentType == "application/json" {
			description.checkBody(t, row.request, findMember(schema, "$ref"), response.Body.String())
		} else if response.Body.Len() > 0 && schema == nil {
			t.Errorf("%s: Content-Type %q is not described", row.request, contentType)
		}
	}
}
