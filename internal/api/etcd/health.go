package etcd

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
)

// healthCheck is one check of /readyz or /livez, under etcd's name for it.
type healthCheck struct {
	name string
	run  func(context.Context) error
}

// addHealthRoutes adds etcd's probes to mux. They need no token, so they reveal only error codes.
func (s *Server) addHealthRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		versions := map[string]string{
			"etcdserver": protocolVersion, "etcdcluster": protocolVersion, "storage": protocolVersion,
		}
		(&gatewayStream{writer: writer}).writeValue(http.StatusOK, versions)
	})
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, _ *http.Request) {
		statusCode, body := http.StatusOK, map[string]string{"health": "true", "reason": ""}
		if err := s.config.Service.CheckReady(); err != nil {
			statusCode, body["health"], body["reason"] = http.StatusServiceUnavailable, "false", string(errcode.Of(err))
		}
		(&gatewayStream{writer: writer}).writeValue(statusCode, body)
	})

	// A node that is catching up is alive: a restart would only delay it.
	mux.Handle("GET /livez", newProbeHandler(nil))
	checks := []healthCheck{{"serializable_read", func(context.Context) error { return s.config.Service.CheckReady() }}}
	if !s.config.Mode.isReadOnly() {
		checks = append(checks, healthCheck{"linearizable_read", s.checkLinearizableRead})
	}
	mux.Handle("GET /readyz", newProbeHandler(checks))
	for _, check := range checks {
		mux.Handle("GET /readyz/"+check.name, newProbeHandler([]healthCheck{check}))
	}
}

func (s *Server) checkLinearizableRead(ctx context.Context) error {
	return s.config.Service.CheckRead(ctx, service.LocalReader, &service.ReadOptions{Linearizable: true})
}

// newProbeHandler answers in etcd's format, with its query parameters verbose and exclude.
func newProbeHandler(checks []healthCheck) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var report strings.Builder
		query, hasFailed := request.URL.Query(), false
		for _, check := range checks {
			if slices.Contains(query["exclude"], check.name) {
				fmt.Fprintf(&report, "[+]%s excluded: ok\n", check.name)
			} else if err := check.run(request.Context()); err != nil {
				fmt.Fprintf(&report, "[-]%s failed: %s\n", check.name, errcode.Of(err))
				hasFailed = true
			} else {
				fmt.Fprintf(&report, "[+]%s ok\n", check.name)
			}
		}
		if hasFailed {
			http.Error(writer, strings.TrimSpace(report.String()), http.StatusServiceUnavailable)
			return
		}
		if !query.Has("verbose") {
			report.Reset()
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintln(writer, report.String()+"ok")
	}
}
