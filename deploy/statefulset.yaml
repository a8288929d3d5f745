# A cluster of five. It needs a secret `caulk-tls` with ca.crt, tls.crt and tls.key, for both server and client
# use, whose names are caulk-0.caulk to caulk-4.caulk. Then found it, once, from a pod of the same namespace:
#   caulk init --cacert ca.crt --cert root.crt --key root.key --endpoints https://caulk-0.caulk:2379,...,https://caulk-4.caulk:2379
apiVersion: v1
kind: Service
metadata:
  name: caulk
spec:
  clusterIP: None
  # Members must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: { app: caulk }
  ports:
    - { name: client, port: 2379 }
    - { name: peer, port: 2380 }
    - { name: metrics, port: 2381 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: caulk
spec:
  # Four members commit at full speed; three must first wait until their rosters have aged.
  maxUnavailable: 1
  selector:
    matchLabels: { app: caulk }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: caulk
spec:
  serviceName: caulk
  replicas: 5
  # No member is ready without the others.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: caulk }
  template:
    metadata:
      labels: { app: caulk }
    spec:
      # Otherwise a service named caulk sets CAULK_* variables of its own.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 90
      securityContext: { runAsUser: 2379, runAsGroup: 2379, fsGroup: 2379, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: caulk }
      # Two, two and one in three zones. Where every machine has a zone, make it binding with DoNotSchedule.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: caulk }
      initContainers:
        # fsGroup does not apply to a folder of the host's.
        - name: run-dir
          image: caulk:0.5.0
          command: [install, -d, -m, "0700", -o, "2379", -g, "2379", /run/caulk]
          securityContext: { runAsUser: 0 }
          volumeMounts:
            - { name: run, mountPath: /run/caulk }
      containers:
        - name: caulk
          image: caulk:0.5.0
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            # Kubernetes 1.35 and later copy this label from the machine. Without it the member has no rack, and `caulk status` warns.
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
          # For the default --quota-backend-bytes of 4GiB.
          resources:
            requests: { cpu: "1", memory: 6G }
            limits: { memory: 12G }
          args:
            - serve
            - --name=$(POD)
            - --rack=$(ZONE)
            # A memo is found by this path, so it must differ among the pods of one machine.
            - --data-dir=/var/lib/caulk/$(NAMESPACE).$(POD)
            - --run-dir=/run/caulk
            - --initial-cluster-token=$(NAMESPACE)
            - --initial-cluster=caulk-0=https://caulk-0.caulk:2380,caulk-1=https://caulk-1.caulk:2380,caulk-2=https://caulk-2.caulk:2380,caulk-3=https://caulk-3.caulk:2380,caulk-4=https://caulk-4.caulk:2380
            - --listen-peer-urls=https://0.0.0.0:2380
            - --listen-client-urls=https://0.0.0.0:2379
            - --advertise-client-urls=https://$(POD).caulk:2379
            # The kubelet shows no certificate. This port offers only metrics, status and health.
            - --listen-metrics-urls=http://0.0.0.0:2381
            - --allow-plain-text
            - --cert-file=/etc/caulk/tls.crt
            - --key-file=/etc/caulk/tls.key
            - --trusted-ca-file=/etc/caulk/ca.crt
            - --peer-cert-file=/etc/caulk/tls.crt
            - --peer-key-file=/etc/caulk/tls.key
            - --peer-trusted-ca-file=/etc/caulk/ca.crt
          livenessProbe:
            httpGet: { path: /livez, port: 2381 }
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /readyz, port: 2381 }
            periodSeconds: 2
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/caulk }
            - { name: run, mountPath: /run/caulk }
            - { name: machine-id, mountPath: /etc/machine-id, readOnly: true }
            - { name: tls, mountPath: /etc/caulk, readOnly: true }
      volumes:
        # The machine's memory: it outlasts a pod, and all the machine's nodes share their budget through it.
        - { name: run, hostPath: { path: /run/caulk, type: DirectoryOrCreate } }
        # By this, a node knows that its volume has moved to another machine.
        - { name: machine-id, hostPath: { path: /etc/machine-id, type: File } }
        - { name: tls, secret: { secretName: caulk-tls } }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
