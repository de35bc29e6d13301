package compat

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// An independent OpenAPI library accepts the description, and finds that a running fleet answers as it says.
func TestOpenAPILibraryAcceptsDescriptionAndResponses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	cluster.RequireSuccess("site", "label", "replica-1", "ring=canary")
	cluster.RequireSuccess("apply", "--prefix", "routes/", cluster.WriteFile("routes.yaml", "a: 1\n"), "--wait")
	cluster.StartRollout("routes/", "ring=canary", map[string]string{"routes/a": "2"})
	cluster.PutOverrides("ring=canary", map[string]string{"limits/a": "\xff"})
	cluster.Nodes[2].Kill() // Its staleness is then null.
	baseURL := "http://" + cluster.Nodes[0].HTTP
	fetchResponse := func(target string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, baseURL+target, nil)
		testutil.RequireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
		response, err := testutil.HTTPClient.Do(request)
		testutil.RequireNoError(t, err)
		return response
	}
	described := fetchResponse("/openapi.json")
	defer described.Body.Close()
	document, err := openapi3.NewLoader().LoadFromIoReader(described.Body)
	testutil.RequireNoError(t, err)
	router, err := legacy.NewRouter(document) // It validates the document.
	testutil.RequireNoError(t, err)
	// oapi-codegen and ogen name a Go type after each component, and fail if two get one name.
	typeNames := map[string]bool{}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(document.Components.Schemas)),
		slices.Collect(maps.Keys(document.Components.Responses)),
		slices.Collect(maps.Keys(document.Components.SecuritySchemes))) {
		if typeNames[strings.ToLower(name)] {
			t.Errorf("two components have the name %q", name)
		}
		typeNames[strings.ToLower(name)] = true
	}

	for _, target := range strings.Fields(`/v1/status /v1/fleet/status /v1/fleet/wait?index=2&timeout=200ms /v1/rollouts
		/v1/overrides /v1/scan?site=replica-1 /v1/history /v1/audit /v1/sites /v1/members /v1/tokens /v1/kv/absent
		/v1/ruleset?prefix=routes/ /v1/explain/routes%2Fa?site=replica-1 /v1/kv/routes%2Fa`) {
		response := fetchResponse(target)
		routed := response.Request.Clone(t.Context())
		routed.URL.Path = routed.URL.EscapedPath() // This router takes a decoded slash for the end of a parameter.
		route, parameters, err := router.FindRoute(routed)
		if err == nil {
			err = openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
				RequestValidationInput: &openapi3filter.RequestValidationInput{
					Request: routed, PathParams: parameters, Route: route,
				},
				Status: response.StatusCode, Header: response.Header, Body: response.Body,
				Options: &openapi3filter.Options{IncludeResponseStatus: true},
			})
		}
		if response.Body.Close(); err != nil {
			t.Errorf("GET %s: %.1000s", target, err)
		}
	}
}
