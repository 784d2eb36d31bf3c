//! The real host, on real sockets, threads and files.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::real::{self, Current, Folder, NODE_NAME, Tls};
use ledgerline_host::{Disk, Host, Inbox, Link, MAX_MESSAGE_BYTES, Priority};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};

fn free_address() -> String {
    std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}

/// Certificates from a new authority.
fn new_cluster() -> Current<Tls> {
    let authority_key = rcgen::KeyPair::generate().unwrap();
    let mut params = rcgen::CertificateParams::default();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let authority = params.self_signed(&authority_key).unwrap();
    let key = rcgen::KeyPair::generate().unwrap();
    let params = rcgen::CertificateParams::new([NODE_NAME.to_owned()]).unwrap();
    let node = params.signed_by(&key, &authority, &authority_key).unwrap();
    Tls::from_pem(authority.pem().as_bytes(), node.pem().as_bytes(), key.serialize_pem().as_bytes())
        .unwrap()
        .into()
}

fn echo() -> Inbox {
    Arc::new(|link: &Link, message| assert!(link.send(message)))
}

fn collector() -> (Inbox, mpsc::UnboundedReceiver<Bytes>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (Arc::new(move |_: &Link, message| drop(sender.send(message))), receiver)
}

async fn until(host: &Host, condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            host.sleep(Duration::from_millis(2)).await;
        }
    };
    host.timeout(Duration::from_secs(60), wait).await.expect("the condition never held");
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_of_every_size_arrive_whole_with_and_without_tls() {
    for tls in [None, Some(new_cluster())] {
        let (host, address) = (real::host(tls), free_address());
        host.network.listen(&address, echo()).unwrap();
        let (inbox, mut replies) = collector();
        let link = host.network.dial(&address, inbox);
        let sizes = (0..3000).chain([70_000, 9 << 20, 0, 500_000, 1]);
        let messages: Vec<Bytes> = sizes.map(|size| vec![size as u8; size].into()).collect();
        // The first round is queued while the link connects; the second is written directly.
        for _ in 0..2 {
            messages.iter().for_each(|message| assert!(link.send(message.clone())));
            for message in &messages {
                assert!(replies.recv().await.unwrap() == message);
            }
            until(&host, || link.queued_bytes() == 0).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_that_are_left_to_the_link_keep_their_order_among_those_written_directly() {
    for tls in [None, Some(new_cluster())] {
        let (host, address) = (real::host(tls), free_address());
        let (inbox, mut received) = collector();
        host.network.listen(&address, inbox).unwrap();
        let link = host.network.dial(&address, collector().0);
        for round in 0..300_usize {
            let message = |at: usize| {
                let size = [10, 40_000, 300, 200_000, 10][(round + at * at) % 5];
                Bytes::from(vec![(round + at) as u8; size])
            };
            let messages = Vec::from_iter((0..round % 20).map(message));
            for message in messages.iter().cloned() {
                assert!(if message.len() > 300 {
                    link.send_soon(message)
                } else {
                    link.send(message)
                });
            }
            for message in messages {
                assert!(received.recv().await.unwrap() == message);
            }
        }
    }
}

#[test]
fn urgent_links_are_read_while_the_hosts_runtime_is_busy_and_close_when_it_ends() {
    // Nothing drives this runtime, so none of its tasks ever runs.
    let stalled = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (inside, address) = (stalled.enter(), free_address());
    real::host(None).urgent().network.listen(&address, echo()).unwrap();
    drop(inside);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (host, (inbox, mut replies)) = (real::host(None).urgent(), collector());
        let link = host.network.dial(&address, inbox);
        assert!(link.send("fresh?".into()));
        let reply = host.timeout(Duration::from_secs(60), replies.recv()).await;
        assert_eq!(reply.flatten().unwrap(), "fresh?");
        stalled.shutdown_background();
        until(&host, || link.is_broken()).await;
    });
}

/// Runs `task` on a dedicated thread, with a host whose links that thread reads.
async fn with_own_links<F: Future<Output = ()> + Send>(
    host: &Host,
    task: impl FnOnce(Host) -> F + Send + 'static,
) {
    let (shared, (done, ended)) = (host.clone(), oneshot::channel());
    let task = async move {
        task(shared.for_this_thread()).await;
        done.send(()).unwrap();
    };
    host.runtime.spawn_dedicated("owner", Priority::Foreground, Box::pin(task));
    host.timeout(Duration::from_secs(60), ended).await.expect("it never ended").expect("it failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dedicated_thread_reads_its_own_links_whether_it_waits_or_not() {
    for tls in [None, Some(new_cluster())] {
        let (host, address) = (real::host(tls), free_address());
        host.network.listen(&address, echo()).unwrap();
        with_own_links(&host, |host| async move {
            let (sender, mut replies) = mpsc::unbounded_channel();
            let owner = std::thread::current().id();
            let inbox = move |_: &Link, reply| {
                drop(sender.send((reply, std::thread::current().id())));
            };
            let link = host.network.dial(&address, Arc::new(inbox));
            for size in (0..300).chain([70_000, 9 << 20, 1]) {
                let message = Bytes::from(vec![size as u8; size]);
                assert!(link.send(message.clone()));
                assert!(replies.recv().await.unwrap() == (message.clone(), owner));

                // Another thread's wake-up ends the wait on the sockets too.
                let (wake, woken) = oneshot::channel();
                host.spawn(async move { wake.send(()).unwrap() });
                woken.await.unwrap();

                assert!(link.send(message.clone()));
                while replies.is_empty() {
                    host.network.receive_now();
                    std::thread::yield_now();
                }
                assert!(replies.try_recv().unwrap() == (message, owner));
            }
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_threads_own_link_breaks_with_its_peer_and_connects_again() {
    let address = free_address();
    with_own_links(&real::host(None), |host| async move {
        let (inbox, mut replies) = collector();
        let link = host.network.dial(&address, inbox);
        for _ in 0..3 {
            until(&host, || link.is_broken()).await;
            let peer = tokio::runtime::Runtime::new().unwrap();
            let listen = || {
                let _inside = peer.enter();
                real::host(None).network.listen(&address, echo()).is_ok()
            };
            until(&host, listen).await;
            until(&host, || link.send("found".into())).await;
            assert_eq!(replies.recv().await.unwrap(), "found");
            peer.shutdown_background();
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_is_too_large_is_refused_and_the_link_goes_on() {
    let (host, address) = (real::host(None), free_address());
    let (inbox, mut received) = collector();
    host.network.listen(&address, inbox).unwrap();
    let link = host.network.dial(&address, collector().0);
    let too_large = Bytes::from(vec![0; MAX_MESSAGE_BYTES + 1]);
    assert!(!link.send(too_large.clone()));
    assert!(link.send(too_large.slice(1..)));
    assert_eq!(received.recv().await.unwrap().len(), MAX_MESSAGE_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_is_polled_now_and_then_delivers_each_message_once() {
    for tls in [None, Some(new_cluster())] {
        let (host, address) = (real::host(tls), free_address());
        host.network.listen(&address, echo()).unwrap();
        let (inbox, mut replies) = collector();
        let link = host.network.dial(&address, inbox);
        let mut polled_messages = 0;
        // The largest bursts pass the low-water mark, so that the link's task reads as well.
        for size in [10, 3000, 10, 50_000, 10] {
            let mut sent: Vec<Bytes> = (0..20).map(|byte| vec![byte; size].into()).collect();
            let mut received = Vec::new();
            link.poll(&mut received);
            for message in &sent {
                assert!(link.send(message.clone()));
            }
            while received.len() < sent.len() {
                let before = received.len();
                link.poll(&mut received);
                polled_messages += received.len() - before;
                received.extend(replies.try_recv());
                tokio::task::yield_now().await;
            }
            received.sort();
            assert!(received == sent);

            // What arrives after the last poll must not be left in the socket.
            sent.truncate(1);
            assert!(link.send(sent[0].clone()));
            host.sleep(Duration::from_millis(5)).await;
            link.stop_polling();
            assert!(replies.recv().await.unwrap() == sent[0]);
        }
        assert!(polled_messages > 0);
    }
}

#[tokio::test]
async fn a_refused_link_is_broken_until_its_peer_listens() {
    let (host, address) = (real::host(None), free_address());
    let (inbox, mut replies) = collector();
    let link = host.network.dial(&address, inbox);
    until(&host, || link.is_broken()).await;
    assert!(!link.send("lost".into()));
    host.network.listen(&address, echo()).unwrap();
    until(&host, || link.send("found".into())).await;
    assert_eq!(replies.recv().await.unwrap(), "found");
}

#[tokio::test]
async fn a_peer_that_does_not_read_gets_a_bounded_queue() {
    let stuck = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let link = real::host(None).network.dial(&stuck.local_addr().unwrap().to_string(), echo());
    let message = Bytes::from(vec![0; 1 << 20]);
    assert!((0..100).any(|_| !link.send(message.clone())));
    assert!((0..100).any(|_| !link.send_soon(message.clone())));
}

#[tokio::test]
async fn dropping_a_dialled_link_closes_it() {
    let (host, address) = (real::host(None), free_address());
    let (sender, mut accepted) = mpsc::unbounded_channel();
    let inbox = Arc::new(move |link: &Link, _| drop(sender.send(link.clone())));
    host.network.listen(&address, inbox).unwrap();
    let link = host.network.dial(&address, echo());
    link.send("hello".into());
    let far_end = accepted.recv().await.unwrap();
    drop(link);
    until(&host, || far_end.is_broken()).await;
}

#[tokio::test]
async fn a_link_that_breaks_is_not_called_refused_until_its_peers_port_closes() {
    let (host, address) = (real::host(None), free_address());
    host.network.listen(&address, echo()).unwrap();
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (inbox, mut heard) = collector();
    let link = host.network.dial(&proxy.local_addr().unwrap().to_string(), inbox);
    link.send("hello".into());
    let mut near = proxy.accept().await.unwrap().0;
    let mut far = tokio::net::TcpStream::connect(&address).await.unwrap();
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the link closed"),
        _ = heard.recv() => drop(near),
    }

    // The peer has stalled: its port takes the next connection, and nothing answers.
    let stalled = proxy.accept().await.unwrap();
    assert!(!link.is_refused());
    drop((stalled, proxy));
    until(&host, || link.is_refused()).await;
}

#[tokio::test]
async fn peers_from_outside_the_cluster_are_not_heard() {
    let (host, address) = (real::host(Some(new_cluster())), free_address());
    let (inbox, mut heard) = collector();
    host.network.listen(&address, inbox).unwrap();
    for outsider in [None, Some(new_cluster())] {
        let link = real::host(outsider).network.dial(&address, echo());
        link.send("raise the epoch".into());
        until(&host, || link.is_broken()).await;
    }
    assert!(heard.try_recv().is_err());
}

#[tokio::test]
async fn an_older_version_or_a_bad_frame_closes_that_connection() {
    let (host, address) = (real::host(None), free_address());
    let (inbox, mut heard) = collector();
    host.network.listen(&address, inbox).unwrap();
    let greeting = [&b"LDGRL"[..], &ledgerline_host::WIRE_VERSION.to_le_bytes(), &[0]].concat();
    let oversized = [&greeting[..], &[0xff; 8]].concat();
    let zeros = [&greeting[..], &[0; 8]].concat();
    // Release 0.2.0 greets with 11, and is not mixed with this one.
    for bytes in [b"LDGRL\x09\0\0".to_vec(), b"LDGRL\x0b\0\0".to_vec(), oversized, zeros] {
        let mut socket = tokio::net::TcpStream::connect(&address).await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.ok();
    }
    let link = host.network.dial(&address, echo());
    link.send("still serving".into());
    assert_eq!(heard.recv().await.unwrap(), "still serving");
}

#[tokio::test]
async fn a_dedicated_task_never_wakes_early() {
    let host = real::host(None);
    let (done, finished) = oneshot::channel();
    let inner = host.clone();
    let task = async move {
        let (start, nap) = (inner.now(), Duration::from_micros(300));
        let naps: futures::stream::FuturesUnordered<_> =
            (1..4).map(|n| inner.sleep(nap * n)).collect();
        futures::StreamExt::count(naps).await;
        assert!(inner.timeout(nap, std::future::pending::<()>()).await.is_none());
        done.send(inner.now().since(start) >= nap * 4).unwrap();
    };
    host.runtime.spawn_dedicated("napper", Priority::Background, Box::pin(task));
    assert!(finished.await.unwrap());
}

#[tokio::test]
async fn a_folder_has_one_owner_and_old_handles_stay_readable() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("new/data");
    let folder = Folder::lock(&path).unwrap();
    assert!(Folder::lock(&path).err().unwrap().to_string().contains("in use"));
    let old = folder.create("journal").await.unwrap();
    old.write_at(0, b"old").await.unwrap();
    assert_eq!(folder.create("journal").await.unwrap().size().await.unwrap(), 0);
    let mut bytes = [0; 3];
    old.read_at(0, &mut bytes).await.unwrap();
    assert_eq!(&bytes, b"old");
    assert_eq!(folder.list().await.unwrap(), ["journal"]);
    assert!(Folder::read_only(&path).unwrap().remove("journal").await.is_err());
}

#[tokio::test]
async fn a_folder_stays_the_one_that_was_locked_whatever_its_path_comes_to_name() {
    let dir = tempfile::tempdir().unwrap();
    let (path, moved) = (dir.path().join("data"), dir.path().join("moved"));
    let folder = Folder::lock(&path).unwrap();
    for name in ["journal", "old"] {
        folder.create(name).await.unwrap();
    }
    assert!(!folder.is_displaced());
    std::fs::rename(&path, &moved).unwrap();
    assert!(folder.is_displaced());
    std::fs::create_dir(&path).unwrap();
    assert!(folder.is_displaced());
    let strangers = ["draft", "journal", "manifest", "old", "other"];
    for name in strangers {
        std::fs::write(path.join(name), "stranger").unwrap();
    }

    assert_eq!(folder.list().await.unwrap(), ["journal", "old"]);
    folder.create("draft").await.unwrap();
    folder.rename("draft", "manifest").await.unwrap();
    folder.remove("old").await.unwrap();
    assert!(folder.open("other").await.is_err());
    let journal = folder.open_uncached("journal").await.unwrap();
    journal.write_at(0, &[1; 4096]).await.unwrap();
    assert_eq!(folder.list().await.unwrap(), ["journal", "manifest"]);
    assert_eq!(std::fs::read(moved.join("journal")).unwrap(), [1; 4096]);
    for name in strangers {
        assert_eq!(std::fs::read(path.join(name)).unwrap(), b"stranger");
    }
}

/// The runtime has one thread, which this test keeps to itself.
#[tokio::test]
async fn handshakes_do_not_run_on_the_threads_that_carry_messages() {
    use std::io::Read;
    let (host, address) = (real::host(Some(new_cluster())), free_address());
    host.network.listen(&address, echo()).unwrap();
    let mut stranger = std::net::TcpStream::connect(&address).unwrap();
    stranger.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    stranger.read_exact(&mut [0; 8]).expect("no greeting came");
}
