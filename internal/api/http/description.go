package http

import (
	"net/http"

	"github.com/hulvane/epilog/internal/api/http/openapi"
)

var neededRights = map[Access]string{
	AccessAdmin:  "Needs an administrator's token.",
	AccessOwner:  "Needs a token that owns the prefix, or an administrator's.",
	AccessBackup: "Needs a backup token, or an administrator's.",
	AccessWriter: "Needs a token that may write the keys.",
	AccessReader: "Needs a token that may read the keys, unless `anonymous-read` covers them on loopback.",
	AccessRoster: "Needs a token.",
	AccessStatus: "Needs a token, except on loopback.",
}

// describeRoutes returns the OpenAPI description of the routes for clients, which are all but those of followers.
func describeRoutes(routes []route) ([]byte, error) {
	var endpoints []openapi.Endpoint
	for _, listed := range routes {
		if listed.access != AccessFollower {
			endpoints = append(endpoints, openapi.Endpoint{
				Method: listed.method, Pattern: listed.pattern, Parameters: listed.parameters,
				NeededRight: neededRights[listed.access],
			})
		}
	}
	return openapi.Build(endpoints)
}

func (x *exchange) sendDescription(description []byte, err error) error {
	if err == nil {
		x.sendBytes(http.StatusOK, typeJSON, description)
	}
	return err
}
