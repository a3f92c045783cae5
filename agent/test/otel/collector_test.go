package otel

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"go.opentelemetry.io/collector/component"
	"go.opentelemetry.io/collector/confmap"
	"go.opentelemetry.io/collector/confmap/provider/yamlprovider"
	"go.opentelemetry.io/collector/exporter"
	"go.opentelemetry.io/collector/exporter/otlpexporter"
	"go.opentelemetry.io/collector/exporter/otlphttpexporter"
	"go.opentelemetry.io/collector/otelcol"
	"go.opentelemetry.io/collector/processor"
	"go.opentelemetry.io/collector/processor/batchprocessor"
	"go.opentelemetry.io/collector/receiver"
	"go.opentelemetry.io/collector/receiver/otlpreceiver"
	"go.opentelemetry.io/collector/service/telemetry/otelconftelemetry"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/trace"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

// Every span goes to the agent twice: over gRPC, and in other batches as JSON over HTTP.
const collectorConfig = `yaml:
receivers: {otlp: {protocols: {grpc: {endpoint: "%s"}}}}
processors:
  batch/small: {send_batch_size: 170, send_batch_max_size: 170, timeout: 50ms}
  batch/large: {send_batch_size: 1000, timeout: 50ms}
exporters:
  %[3]s: {endpoint: "%[2]s", tls: {insecure: true}, retry_on_failure: {initial_interval: 100ms, max_interval: 1s}, timeout: 1m}
  %[4]s: {endpoint: "http://%[2]s", encoding: json, retry_on_failure: {initial_interval: 100ms, max_interval: 1s}}
service:
  telemetry: {metrics: {level: none}, logs: {level: fatal}}
  pipelines:
    traces/grpc: {receivers: [otlp], processors: [batch/small], exporters: [%[3]s]}
    traces/http: {receivers: [otlp], processors: [batch/large], exporters: [%[4]s]}
`

// startCollector returns its address, and a function that stops it.
func startCollector(t *testing.T, to string) (address string, stop func()) {
	in, batch, overGRPC, overHTTP := otlpreceiver.NewFactory(), batchprocessor.NewFactory(), otlpexporter.NewFactory(), otlphttpexporter.NewFactory()
	address = rig.FreeAddress(t)
	c, err := otelcol.NewCollector(otelcol.CollectorSettings{
		Factories: func() (otelcol.Factories, error) {
			return otelcol.Factories{
				Receivers:  map[component.Type]receiver.Factory{in.Type(): in},
				Processors: map[component.Type]processor.Factory{batch.Type(): batch},
				Exporters:  map[component.Type]exporter.Factory{overGRPC.Type(): overGRPC, overHTTP.Type(): overHTTP},
				Telemetry:  otelconftelemetry.NewFactory(),
			}, nil
		},
		ConfigProviderSettings: otelcol.ConfigProviderSettings{ResolverSettings: confmap.ResolverSettings{
			URIs:              []string{fmt.Sprintf(collectorConfig, address, to, overGRPC.Type(), overHTTP.Type())},
			ProviderFactories: []confmap.ProviderFactory{yamlprovider.NewFactory()},
		}},
		DisableGracefulShutdown: true, SkipSettingGRPCLogger: true,
	})
	rig.Check(t, err)
	ended := make(chan error, 1)
	go func() { ended <- c.Run(context.Background()) }()
	rig.Eventually(t, func() error {
		if len(ended) > 0 {
			t.Fatal(<-ended)
		}
		return rig.Unless(c.GetState() == otelcol.StateRunning, "the Collector is %v", c.GetState())
	})
	return address, func() {
		c.Shutdown()
		rig.Check(t, <-ended)
	}
}

func TestTheCollectorsSpansCountOnceThroughCrashesAndPushback(t *testing.T) {
	t.Parallel()
	const rounds, spans = 4, 2000
	f := startFleet(t, "--spool", "2000") // It is full whenever a batch is waiting.
	address, stop := startCollector(t, f.address)
	e, err := otlptracegrpc.New(t.Context(), otlptracegrpc.WithEndpoint(address), otlptracegrpc.WithInsecure())
	rig.Check(t, err)
	p := f.provider(e)
	for round := range rounds {
		for i := range spans {
			_, s := p.Tracer("").Start(t.Context(), "GET", trace.WithSpanKind(trace.SpanKindClient),
				trace.WithAttributes(attribute.String("network.peer.address", checkout), attribute.Int("http.response.status_code", 200+i%2*300)))
			s.End()
		}
		rig.Check(t, p.ForceFlush(t.Context()))
		if round == 0 { // Both copies get through.
			f.awaitRepeats(spans)
		}
		rig.Eventually(t, func() error {
			got, err := f.counts()
			return rig.Unless(got["cart>checkout"].Requests > int64(round*spans), "none of round %d is counted: %v", round, err)
		})
		_ = f.agent.Stop(syscall.SIGKILL) // Its error is that it was killed.
		f.startAgent()
	}
	want := map[string]api.Logged{"cart>checkout": {Requests: rounds * spans, Errors: rounds * spans / 2}}
	f.await(want)
	stop()
	rig.Check(t, f.agent.Stop(syscall.SIGTERM))
	f.await(want)
}
