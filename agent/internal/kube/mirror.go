package kube

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"maps"
	"net"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/resourceversion"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// watchSeconds is how long each watch lasts. The API server sends a bookmark 2 s
	// before a watch times out, and otherwise only once a minute.
	watchSeconds = 4
	// stallLimit is how long a watch may stay behind and bring nothing before a new list
	// replaces it. That is two watches, so progress goes on every 10 s or so without
	// bookmarks, and answers warn of a source only after 20 s.
	stallLimit = (2*watchSeconds - 1) * time.Second
	// A store that has been restored may have passed its old version, which no later watch would show. So the mirror lists
	// again if a watch ends early, if its connection ends, if the process is paused for watchSlack, or unless the
	// API server has been asked within blindLimit.
	watchSlack = 2 * time.Second
	blindLimit = (2*watchSeconds + 1) * time.Second
	// requestTimeout bounds each request, so that a dead connection is given up.
	requestTimeout = 15 * time.Second
	// listPage bounds the whole objects that are in memory at once, at 10 to 50 kB each.
	listPage   = 500
	retryPause = time.Second
	// absentPause is how long an optional resource that can't be read is taken to be empty.
	absentPause = 30 * time.Second
	// needlessLists is how many lists that only stand in for bookmarks get a warning.
	needlessLists = 3
	// maxWalked bounds the versions that are read one by one in place of a watch. Three kinds share 50 requests a second, so that takes 30 s.
	maxWalked = 500
	// maxDeleted bounds the deleted objects, and the skipped versions, that wait for a snapshot, at about 500
	// bytes each. Further ones count as having vanished unseen.
	maxDeleted = 200_000
)

// errRelist means that the watch can't bring the mirror up to date.
var errRelist = errors.New("the watch can't catch up")

// A resource is the client of one kind of object, in all namespaces.
type resource struct {
	name string
	// selector leaves out objects by their labels.
	selector string
	list     func(context.Context, metav1.ListOptions) (runtime.Object, error)
	watch    func(context.Context, metav1.ListOptions) (watch.Interface, error)
}

type listWatcher[L runtime.Object] interface {
	List(context.Context, metav1.ListOptions) (L, error)
	Watch(context.Context, metav1.ListOptions) (watch.Interface, error)
}

func resourceOf[L runtime.Object](name string, c listWatcher[L]) resource {
	return resource{name, "", func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return c.List(ctx, o)
	}, c.Watch}
}

// A mark ties a time to a resource version: every change made before the time has
// that version or a lower one. Nothing that a watch sends can do that.
type mark struct {
	at      time.Time
	version string
}

// A mirror follows a resource, as an informer does, and also knows up to what time
// it has every change. It keeps only the part T of each object.
type mirror[T any] struct {
	resource
	reduce func(runtime.Object) T
	// succeed, if set, is given each new version of an object and the one before, and whether none came between.
	succeed func(next, earlier T, watched bool)
	// loses, if set, reports whether a new version lacks an address or a probe of the one before.
	loses func(next, earlier T) bool
	// listed, if set, is given each object of a list that no watch ran up to, and whether its version is new since the last that the source had.
	listed func(reduced T, o metav1.Object, missed bool)
	// predates goes with listed. With no cursor, it reports whether an earlier process had an object of the first list as it is.
	predates func(metav1.Object) bool
	log      *slog.Logger
	// optional is true for a resource that the cluster may lack, or that the account may not be allowed to read.
	optional bool
	// audited is true if it matters that objects may have come and gone. A watch that stalls is then checked against the
	// API server's cache, and one that has expired against the store's history.
	audited bool

	// The goroutine of run owns these.
	version string // Empty if a list is needed.
	marks   []mark // Not yet reached, oldest first.
	idle    int    // The watches that were opened behind a mark, since one raised version.
	// asked is when the API server last gave its version, by the wall clock.
	asked time.Time
	// connection is the last request's, if that was shared by all.
	connection net.Conn
	// unbroken says that the last watch has run its course, or that a list has come since.
	unbroken bool
	// doubted is the end of a time in which the store may have been restored, until a list has shown what the store holds. The
	// watch first catches up to it, since a list has no deleted objects; caughtUp says that it has.
	doubted  time.Time
	caughtUp bool
	// stalled is the version at which a watch brought nothing, until the list that follows.
	stalled string
	// owed is the last version at which a stalled watch was found to be behind the cache that serves it.
	owed string
	// needless counts the lists after a stall that found nothing new.
	needless int
	// refused is when an unbroken run of refusals of an optional resource began.
	refused time.Time
	// served is true if an earlier process was following the resource when it stopped.
	served bool
	// first is true if no earlier process has left word of what it was served.
	first bool
	// forbidden is true once the refusal of an optional resource has been logged.
	forbidden bool
	// restored is true if the store may have given out its versions again.
	restored bool
	lists    uint32
	// resumed is the version that an earlier process had reached, until the first list.
	resumed string

	mu       sync.Mutex
	objects  map[types.UID]*entry[T]
	deleted  []T
	skipped  []T
	known    time.Time
	relisted bool
	unheard  bool
	failure  error
	// cursor is the version that objects is of.
	cursor string
}

type entry[T any] struct {
	object T
	// version is a hash of the object's, and list is the last list that had it.
	version uint64
	list    uint32
	// shown is true once a view has had it.
	shown bool
}

// A view is a mirror's content at one moment.
type view[T any] struct {
	objects []T
	// deleted holds the last state of the objects that went since the previous view.
	deleted []T
	// skipped holds, oldest first, the versions that no view has had and that say something which no later one does.
	skipped []T
	known   time.Time
	// relisted is true if objects may have come and gone unseen since then.
	relisted bool
	cursor   string
	// unheard is true if a list that showed no change has stood in since then for a watch that owed something.
	unheard bool
}

func (m *mirror[T]) take() view[T] {
	m.mu.Lock()
	defer m.mu.Unlock()
	v := view[T]{make([]T, 0, len(m.objects)), m.deleted, m.skipped, m.known, m.relisted, m.cursor, m.unheard}
	for _, e := range m.objects {
		v.objects, e.shown = append(v.objects, e.object), true
	}
	m.deleted, m.skipped, m.relisted = nil, nil, false
	m.unheard = false
	return v
}

// problem returns why the mirror is not following its resource, or nil.
func (m *mirror[T]) problem() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failure != nil {
		return fmt.Errorf("follow %s: %w", m.name, m.failure)
	} else if m.known.IsZero() {
		return fmt.Errorf("%s are not listed yet", m.name)
	}
	return nil
}

// resume is run, but first goes through what has happened since a cursor, if the API server still has that.
func (m *mirror[T]) resume(ctx context.Context, cursor ledger.Cursor) {
	m.first = len(cursor) == 0
	if m.resumed = cursor[m.name]; m.resumed != "" {
		m.mu.Lock()
		m.served, m.cursor = true, m.resumed
		m.mu.Unlock()
		if err := m.relist(ctx); err != nil {
			m.log.Debug("listing afresh", "resource", m.name, "reason", err)
		}
	}
	m.run(ctx)
}

func (m *mirror[T]) run(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		var err error
		if m.version == "" {
			err = m.relist(ctx)
		} else {
			err = m.follow(ctx)
		}
		if errors.Is(err, errRelist) || apierrors.IsResourceExpired(err) || apierrors.IsGone(err) {
			m.log.Debug("listing again", "resource", m.name, "reason", err)
			m.version, err = "", nil
			if m.caughtUp || m.stalled != "" {
				continue // What is deleted before the list goes unseen.
			}
		}
		if m.isAbsent(err) {
			m.doWithout(ctx, err)
			continue
		}
		m.mu.Lock()
		m.failure = err
		m.mu.Unlock()
		wait.For(ctx, retryPause-time.Since(began))
	}
}

// isAbsent takes in a request's outcome, and reports whether an optional resource is to be done without.
// An API server that is starting refuses for a moment what it will serve.
func (m *mirror[T]) isAbsent(err error) bool {
	if !m.optional || !apierrors.IsNotFound(err) && !apierrors.IsForbidden(err) {
		m.refused = time.Time{}
		return false
	}
	if m.refused.IsZero() {
		m.refused = time.Now()
	}
	mayPass := !m.asked.IsZero() || m.served || m.first && apierrors.IsForbidden(err)
	return !mayPass || time.Since(m.refused) > absentPause
}

// doWithout takes the resource to be empty for absentPause.
func (m *mirror[T]) doWithout(ctx context.Context, reason error) {
	if apierrors.IsForbidden(reason) && !m.forbidden {
		m.log.Warn("going on without a resource; apply this release's ClusterRole", "resource", m.name, "reason", reason)
		m.forbidden = true
	}
	m.first = false
	m.mu.Lock()
	m.version, m.cursor, m.objects, m.failure, m.known = "", "", nil, nil, time.Now().Add(absentPause)
	m.mu.Unlock()
	wait.For(ctx, absentPause)
}

// noteNeedless records a list that a bookmark would have saved.
func (m *mirror[T]) noteNeedless() {
	if m.needless++; m.needless == needlessLists {
		m.log.Warn("the API server's bookmarks are late, so a quiet resource is listed again and again; "+
			"set etcd's --watch-progress-notify-interval (--experimental-watch-progress-notify-interval before 3.6) to 5s", "resource", m.name)
	}
}

// relist replaces the content, all at once. A list that names no version is a consistent
// read. Objects that have not changed are kept, so that there are never two of each.
func (m *mirror[T]) relist(ctx context.Context) error {
	began, changed := time.Now(), map[types.UID]*entry[T]{}
	// Only the first try follows the watch with no time in between.
	seamless, stalled, resumed := m.caughtUp, m.stalled, m.resumed
	m.lists, m.caughtUp, m.stalled, m.resumed = m.lists+1, false, "", ""
	options := metav1.ListOptions{LabelSelector: m.selector, Limit: listPage, ResourceVersion: resumed}
	if resumed != "" {
		options.ResourceVersionMatch = metav1.ResourceVersionMatchExact
	}
	traced, reconnected := m.traceConnections(ctx)
	for ; ; options.ResourceVersion, options.ResourceVersionMatch = "", "" {
		list, err := m.list(traced, options)
		if reconnected(); err != nil {
			if seamless || stalled != "" { // So the watch goes on first, and brings what happens until the next.
				m.version, m.idle, m.unbroken = m.cursor, 0, false
			}
			return err
		}
		page := list.(metav1.ListInterface)
		if err := meta.EachListItem(list, func(o runtime.Object) error {
			if uid, version := identify(o); !m.keep(uid, version) {
				changed[uid] = &entry[T]{object: m.reduce(o), version: version, list: m.lists}
				m.noteListed(changed[uid].object, o.(metav1.Object), page, seamless)
			}
			return nil
		}); err != nil {
			return err
		}
		if options.Continue = page.GetContinue(); options.Continue == "" {
			m.version, m.marks, m.restored = page.GetResourceVersion(), nil, false
			break
		}
	}
	seamless = seamless || stalled+resumed == "" && len(changed) == 0 && m.keptItsSize(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	for uid, e := range changed {
		m.successor(uid, e.object, false)
	}
	had := len(m.objects)
	m.dropUnlisted(changed)
	// Nothing differs, so the watch goes on where it was, and brings whatever came and went meanwhile.
	if stalled != "" && len(changed) == 0 && len(m.objects) == had && atLeast(m.version, stalled) {
		m.version, seamless, m.unheard = stalled, true, m.unheard || m.owed == stalled
		m.noteNeedless()
	}
	if len(m.objects) == 0 {
		m.objects = changed
	} else {
		maps.Copy(m.objects, changed)
	}
	if m.cursor = m.version; resumed != "" {
		// It is known only once it has caught up and listed again, as after any time in which it has not asked.
		m.relisted = m.version != resumed
		return nil
	}
	m.known, m.relisted = began, m.relisted || !seamless
	m.idle, m.asked, m.doubted, m.unbroken = 0, time.Now().Round(0), time.Time{}, true
	return nil
}

// dropUnlisted drops the versions that the last list lacked. The caller holds mu.
func (m *mirror[T]) dropUnlisted(changed map[types.UID]*entry[T]) {
	for uid, e := range m.objects {
		if e.list == m.lists {
			continue
		}
		if delete(m.objects, uid); changed[uid] == nil && m.loses != nil {
			m.skip(e)
		}
	}
}

// keptItsSize reports whether the store had as many objects as the mirror at each version since the cursor. A version has one
// write, so none has come or gone. An API server that has restarted serves no watch of that time, though the store still has it.
func (m *mirror[T]) keptItsSize(ctx context.Context) bool {
	from, fromErr := strconv.ParseUint(m.cursor, 10, 64)
	to, err := strconv.ParseUint(m.version, 10, 64)
	if !m.audited || m.objects == nil || fromErr != nil || err != nil || to < from || to-from > maxWalked {
		return false
	}
	options := metav1.ListOptions{LabelSelector: m.selector, Limit: 1, ResourceVersionMatch: metav1.ResourceVersionMatchExact}
	if m.selector != "" { // Such a list does not count what it leaves out.
		options.Limit = int64(len(m.objects) + 1)
	}
	for version := to; version >= max(from, 1); version-- {
		options.ResourceVersion = strconv.FormatUint(version, 10)
		list, err := m.list(ctx, options)
		if err != nil {
			return false
		}
		size, page := meta.LenList(list), list.(metav1.ListInterface)
		if rest := page.GetRemainingItemCount(); rest != nil {
			size += int(*rest)
		} else if page.GetContinue() != "" {
			return false
		}
		if size != len(m.objects) {
			return false
		}
	}
	return true
}

// noteListed passes an object to listed. An earlier process had its version if that is no newer than the cursor, unless the whole list is older, and so of a restored store.
func (m *mirror[T]) noteListed(reduced T, o metav1.Object, list metav1.ListInterface, seamless bool) {
	if m.listed != nil && !seamless {
		had := m.objects == nil && m.cursor != "" && atLeast(m.cursor, o.GetResourceVersion()) && atLeast(list.GetResourceVersion(), m.cursor)
		had = had || m.objects == nil && m.cursor == "" && m.predates(o)
		m.listed(reduced, o, !had)
	}
}

// successor returns next, which has been told of the version that it replaces. The caller holds mu.
func (m *mirror[T]) successor(uid types.UID, next T, watched bool) T {
	e, ok := m.objects[uid]
	if ok && m.succeed != nil {
		m.succeed(next, e.object, watched)
	}
	if ok && m.loses != nil && m.loses(next, e.object) {
		m.skip(e)
	}
	return next
}

// skip keeps a version that is being dropped for the next view, unless one has had it. The caller holds mu.
func (m *mirror[T]) skip(e *entry[T]) {
	switch {
	case e.shown:
	case len(m.skipped) < maxDeleted:
		m.skipped = append(m.skipped, e.object)
	default:
		m.relisted = true
	}
}

// keep reports whether the mirror has that version of an object, and if so counts it as listed.
func (m *mirror[T]) keep(uid types.UID, version uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	e, ok := m.objects[uid]
	if !ok || e.version != version || m.restored {
		return false
	}
	e.list = m.lists
	return true
}

// follow sets a mark, and then watches for a few seconds.
func (m *mirror[T]) follow(ctx context.Context) error {
	watching := m.unbroken && time.Since(m.asked) <= blindLimit
	if !watching && m.doubted.IsZero() {
		m.idle = 0 // The watch has yet to be asked for what happened in the break.
	}
	if m.idle >= 2 && len(m.marks) > 0 && time.Since(m.marks[0].at) > stallLimit {
		if !watching {
			return errRelist
		}
		if m.owed == m.version || !m.audited || !m.isBehindCache(ctx) {
			m.stalled = m.version
			return errRelist
		}
		m.owed = m.version // It may have only just come, so the watch is asked once more.
	}
	began, unbroken := time.Now(), m.unbroken
	m.unbroken = false
	ctx, reconnected := m.traceConnections(ctx)
	head, err := m.list(ctx, metav1.ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	newest := head.(metav1.ListInterface).GetResourceVersion()
	if newest != m.version && atLeast(m.version, newest) {
		m.restored = true // From a backup.
		return errRelist
	}
	if (reconnected() || !unbroken || time.Since(m.asked) > blindLimit) && m.doubted.IsZero() {
		m.doubted = began
	}
	m.marks, m.asked = append(m.marks, mark{began, newest}), time.Now().Round(0)
	if m.reach(m.version); m.caughtUp {
		return errRelist
	}

	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	due := time.Now().Add(watchSeconds * time.Second)
	w, err := m.watch(ctx, metav1.ListOptions{
		LabelSelector: m.selector, ResourceVersion: m.version, AllowWatchBookmarks: true, TimeoutSeconds: new(int64(watchSeconds)),
	})
	if err != nil {
		return err
	}
	defer w.Stop()
	if reconnected() && m.doubted.IsZero() {
		m.doubted = time.Now()
	}
	if len(m.marks) > 0 {
		m.idle++
	}
	return m.consume(w, due)
}

// traceConnections returns a context for requests, and a function that reports whether the HTTP/2 connection of the request
// before the last has ended. A restore ends it even between two requests, and the client makes the next with no error.
func (m *mirror[T]) traceConnections(ctx context.Context) (_ context.Context, reconnected func() bool) {
	var got atomic.Pointer[net.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if c, ok := info.Conn.(*tls.Conn); ok && c.ConnectionState().NegotiatedProtocol == "h2" {
			got.Store(&info.Conn)
		}
	}})
	return ctx, func() bool {
		before := m.connection
		if last := got.Load(); last != nil {
			m.connection = *last
		}
		return before != nil && before != m.connection && before.SetWriteDeadline(time.Time{}) != nil // That fails only once it is closed.
	}
}

// isBehindCache reports whether the API server may have something that the watch has not brought. A list
// at version 0 has the version of the cache that serves watches, which changes of other kinds do not raise.
func (m *mirror[T]) isBehindCache(ctx context.Context) bool {
	// Such a list ignores its limit, so it asks for a name that no object can have.
	cached, err := m.list(ctx, metav1.ListOptions{ResourceVersion: "0", Limit: 1, FieldSelector: "metadata.name=-"})
	return err != nil || !atLeast(m.version, cached.(metav1.ListInterface).GetResourceVersion())
}

// consume applies a watch's events until it ends. One that ends before it is due has been broken.
// A busy watch may end late, but a process that was paused can't tell when it did.
func (m *mirror[T]) consume(w watch.Interface, due time.Time) error {
	ticks, paused := time.Tick(watchSlack/4), false
	for awake := time.Now().Round(0); ; awake = time.Now().Round(0) {
		select {
		case <-ticks:
		case event, open := <-w.ResultChan():
			if !open {
				m.unbroken = !paused && time.Since(awake) < watchSlack && !time.Now().Before(due)
				return nil
			} else if event.Type == watch.Error {
				return apierrors.FromObject(event.Object)
			}
			if m.apply(event); m.caughtUp {
				return errRelist
			}
		}
		paused = paused || time.Since(awake) >= watchSlack
	}
}

func (m *mirror[T]) apply(event watch.Event) {
	object := event.Object.(metav1.Object)
	uid, version := identify(event.Object)
	m.mu.Lock()
	switch event.Type {
	case watch.Added, watch.Modified:
		m.objects[uid] = &entry[T]{object: m.successor(uid, m.reduce(event.Object), true), version: version, list: m.lists}
	case watch.Deleted:
		if len(m.deleted) < maxDeleted {
			m.deleted = append(m.deleted, m.successor(uid, m.reduce(event.Object), true))
		} else {
			m.relisted = true
		}
		delete(m.objects, uid)
	}
	if !atLeast(m.cursor, object.GetResourceVersion()) {
		m.cursor = object.GetResourceVersion()
	}
	m.mu.Unlock()
	if !atLeast(m.version, object.GetResourceVersion()) {
		m.reach(object.GetResourceVersion())
		m.idle = 0
	}
}

var versionSeed = maphash.MakeSeed()

// identify returns an object's UID, and a hash of its version.
func identify(o runtime.Object) (types.UID, uint64) {
	object := o.(metav1.Object)
	return object.GetUID(), maphash.String(versionSeed, object.GetResourceVersion())
}

// reach records that the mirror has every change up to a version.
func (m *mirror[T]) reach(version string) {
	m.version = version
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.marks) > 0 && atLeast(version, m.marks[0].version) {
		if at := m.marks[0].at; m.doubted.IsZero() {
			m.known = at
		} else {
			m.caughtUp = !at.Before(m.doubted)
		}
		m.marks = m.marks[1:]
	}
}

// atLeast compares resource versions. Ones that are not numbers can only be equal.
func atLeast(a, b string) bool {
	order, err := resourceversion.CompareResourceVersion(a, b)
	return a == b || err == nil && order >= 0
}
