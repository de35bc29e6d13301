package testutil

import "net/http"

// HTTPClient has a transport of its own. Closing any httptest.Server closes the idle connections of
// the default transport, which can fail the request of a parallel test.
var HTTPClient = &http.Client{Transport: &http.Transport{}}
