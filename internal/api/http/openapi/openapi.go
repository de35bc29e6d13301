// Package openapi builds the OpenAPI 3.1 description of the HTTP API. Paths and parameters come from the server's
// routes, and schemas from the types that it encodes, so the description changes with them.
package openapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/invopop/jsonschema"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// Endpoint is a route of the server.
type Endpoint struct {
	Method string
	// Pattern is a path. A "*" after a slash is a key or a name; any other is ignored by the route.
	Pattern    string
	Parameters []string
	// NeededRight says in a sentence which tokens may call it. It is empty if no token is needed.
	NeededRight string
}

type object = map[string]any

const overview = "Every node answers reads from its own copy, and forwards writes to the leader. " +
	"Keys and values are bytes: in JSON, a member whose name ends in `_base64` replaces the plain one if they are not " +
	"UTF-8. An unknown parameter or member of a request is an error. The manual's HTTP reference has the exact rules."

// Build returns the description as JSON. It fails unless this package describes exactly the endpoints, and all their
// parameters.
func Build(endpoints []Endpoint) ([]byte, error) {
	schemas := &schemaSet{requests: jsonschema.Definitions{}, responses: jsonschema.Definitions{}}
	operations, paths := listOperations(), map[string]object{}
	for _, endpoint := range endpoints {
		name := endpoint.Method + " " + endpoint.Pattern
		described, found := operations[name]
		if !found {
			return nil, fmt.Errorf("describe %s: listOperations has no entry for it", name)
		}
		delete(operations, name)
		path, pathParameter := convertPattern(endpoint.Pattern)
		parameters, err := buildParameters(pathParameter, endpoint.Parameters, &described)
		if err != nil {
			return nil, fmt.Errorf("describe %s: %w", name, err)
		}
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(endpoint.Method)] = buildOperation(&endpoint, &described, parameters, schemas)
	}
	if len(operations) > 0 {
		return nil, fmt.Errorf("listOperations has %q, which no route serves", slices.Sorted(maps.Keys(operations)))
	}
	errorResponse := object{
		"description": "An error. Programs decide by its `code`.",
		"content":     buildContent(apitypes.ErrorResponse{}, false, schemas),
	}
	maps.Copy(schemas.responses, schemas.requests)
	encoded, err := json.MarshalIndent(object{
		"openapi": "3.1.0", "info": object{"title": "Epilog", "version": "1", "description": overview},
		"paths": paths, "security": []object{{"bearer": []string{}}},
		"components": object{ // Generators name a type after each component, so no name may occur in two sections.
			"schemas": schemas.responses, "responses": object{"Failure": errorResponse},
			"securitySchemes": object{"bearer": object{"type": "http", "scheme": "bearer"}},
		},
	}, "", " ")
	// The library has no option for the location of named schemas.
	return bytes.ReplaceAll(encoded, []byte(`"#/$defs/`), []byte(`"#/components/schemas/`)), err
}

// convertPattern returns the path template of pattern, and the name of its parameter if it has one.
func convertPattern(pattern string) (path, parameterName string) {
	switch {
	case !strings.Contains(pattern, "/*"):
		return strings.TrimSuffix(pattern, "*"), ""
	case pattern == "/v1/kv/*" || pattern == "/v1/explain/*":
		parameterName = "key"
	default:
		parameterName = "name"
	}
	return strings.Replace(pattern, "*", "{"+parameterName+"}", 1), parameterName
}

func buildParameters(pathParameter string, queryParameters []string, described *operation) ([]object, error) {
	known, required, built := listParameters(), strings.Fields(described.required), []object{}
	for _, group := range []struct {
		location string
		names    []string
	}{
		{"path", strings.Fields(pathParameter)},
		{"query", queryParameters},
		{"header", strings.Fields(described.headers)},
	} {
		for _, name := range group.names {
			meaning, found := known[name]
			if !found {
				return nil, fmt.Errorf("listParameters has no entry for %q", name)
			}
			built = append(built, object{
				"name": name, "in": group.location, "description": meaning.description, "schema": meaning.schema,
				"required": group.location == "path" || slices.Contains(required, name),
			})
		}
	}
	return built, nil
}

func buildOperation(endpoint *Endpoint, described *operation, parameters []object, schemas *schemaSet) object {
	success := object{"description": "Success."}
	if described.response != nil {
		success["content"] = buildContent(described.response, false, schemas)
	}
	if described.response == any(jsonLines) {
		schemas.addType(apitypes.Event{}, false)
		success["description"] = "Each line is an `Event`, except that an `ErrorResponse` ends the stream."
	}
	if slices.Contains(endpoint.Parameters, "min_index") {
		success["headers"] = buildReadHeaders(endpoint.Pattern == "/v1/kv/*")
	}
	responses := object{"200": success, "default": object{"$ref": "#/components/responses/Failure"}}
	for status, meaning := range described.statuses {
		responses[status] = object{"description": meaning}
	}
	built := object{
		"operationId": described.id, "summary": described.summary, "parameters": parameters, "responses": responses,
	}
	if endpoint.NeededRight == "" {
		built["security"] = []object{}
	} else {
		built["description"] = endpoint.NeededRight
	}
	if described.request != nil { // An empty raw body is an empty value.
		built["requestBody"] = object{
			"required": described.request != any(rawBytes), "content": buildContent(described.request, true, schemas),
		}
	}
	return built
}

// buildReadHeaders describes the response headers of a read. Generated clients may expose no others.
func buildReadHeaders(isSingleKey bool) object {
	text, integer := object{"type": "string"}, object{"type": "integer", "format": "int64"}
	headers := object{}
	addHeader := func(name string, schema object, description string) {
		headers[name] = object{"description": description, "schema": schema}
	}
	addHeader(apitypes.HeaderIndex, integer, "The index of the state that was read.")
	addHeader(apitypes.HeaderStaleness, text, "An upper bound on that state's staleness, or `unknown`.")
	if isSingleKey {
		addHeader("ETag", text, "The entity tag, for If-Match and If-None-Match.")
		addHeader(apitypes.HeaderModIndex, integer, "The index of the key's last put, for a condition.")
		addHeader(apitypes.HeaderExpiresAt, object{"type": "string", "format": "date-time"}, "When the key expires.")
	}
	return headers
}

func buildContent(body any, isRequest bool, schemas *schemaSet) object {
	if name, isRaw := body.(mediaType); isRaw {
		return object{string(name): object{"schema": object{"type": "string", "format": "binary"}}}
	}
	return object{"application/json": object{"schema": schemas.addType(body, isRequest)}}
}
